# L221: a gateway stored what its caller did not mean

> **Current.** Fixed.

**How it shows.** A `PUT` with `Content-Encoding: gzip` was stored still compressed, and read back as noise. Looking for its kin found more. A multipart body was stored with its envelope. A `PUT` with no body emptied the record.
`If-Unmodified-Since`, an overridden method and the body of a `DELETE` were ignored. An empty header, parameter or entry of metadata, which is what an unset variable leaves, counted as absent.

**Fix.** Package `front` reads every body, condition and query. Whatever could change a request's meaning is honoured or refused.

**Options.** The gateway could undo gzip. But some callers mean the header as S3 does, to be kept with the bytes, and a refusal is right for both. It could refuse every empty value.
But values may be empty, and `Content-Length: 0` says so as plainly as `etcdctl put KEY ""` does. So `curl -d "$UNSET"` still writes an empty value. Nor can a gateway see a header that curl has dropped because it was empty.

**Tests.** `TestNothingThatChangesARequestsMeaningIsIgnored`, `TestAQueryIsUnderstoodOrRefused` and `TestEverydaySlipsAreRefusedAndChangeNothing`.
