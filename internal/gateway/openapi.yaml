openapi: 3.0.3
info:
  title: Ledgerwatch gateway
  version: "1"
  description: |
    A gateway is one firm's door to a union. Whoever reaches it acts as its client, so it
    listens on loopback, or else demands a TLS client certificate. Without TLS it answers
    403 to any `Host` but a loopback name. With a policy, any request that it does not allow gets 403.
    Whatever takes GET takes HEAD too.

    A header or parameter that is described here may be left out, but not left empty. A path that takes
    parameters refuses any other, and any that is repeated. Any request gets 503 while its caller has used up its share of the gateway.

    Fields may be added to any object: ignore those that you do not know.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:8080
tags:
  - {name: records, description: Keys and values.}
  - {name: union, description: The union as this firm sees it.}
  - {name: evidence, description: "Proofs, challenges and admissions of loss."}
  - {name: gateway, description: The gateway itself.}

paths:
  /v1/kv/{key}:
    parameters:
      - name: key
        in: path
        required: true
        description: 1 to 1,024 bytes of any kind, percent-encoded. Slashes and dots mean nothing. If a proxy refuses them in a path, leave them out here, and give them as `?key=`.
        schema: {type: string, minLength: 1}
      - name: If-Match
        in: header
        description: Only if the key is at this one revision. A delete's revision plus 2^61 means untouched since that delete, and 2^61 alone never written.
        schema: {type: string, example: '"17"'}
      - name: If-None-Match
        in: header
        description: Only if the key is absent. Give one condition at most.
        schema: {type: string, enum: ["*"]}
      - name: Idempotency-Key
        in: header
        description: |
          Names a write, for a day. A repeat through any gateway of the firm gets the first outcome. Another write to this key
          under the same name gets 422. Draw it at random, as a UUID. It means nothing on a read.
        schema: {type: string, minLength: 1, maxLength: 255}
      - name: Ledgerwatch-Receipt
        in: header
        description: With `false` the answer has no receipt, which saves 3 KiB and some of the gateway's time. A write's receipt is still kept, if the gateway keeps them.
        schema: {type: boolean, default: true}
    get:
      operationId: get
      tags: [records]
      summary: Read a key. The answer is never stale.
      parameters:
        - {name: revision, in: query, description: "Read it as it was then. That takes no condition, and has no receipt.", schema: {$ref: "#/components/schemas/Revision"}}
      responses:
        "200":
          description: The value.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Ledgerwatch-Receipt: {description: "As for a write. A read at a revision lacks it, as does one that declines it.", schema: {type: string, format: byte}}
            Ledgerwatch-Writer: {description: The client that signed the value., schema: {type: string}}
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "404": {$ref: "#/components/responses/Absent"}
        "410": {$ref: "#/components/responses/Compacted"}
        "412": {$ref: "#/components/responses/Conflict"}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
    put:
      operationId: put
      tags: [records]
      summary: Write a key.
      requestBody:
        description: |
          The value, of up to 1 MiB, byte for byte. A body with a `Content-Encoding`, or a multipart one, gets 415.
          An empty value needs `Content-Length: 0`, and a request with no body at all gets 411.
          An empty value or a lone newline that is streamed, or is called a form or JSON, replaces no record, and gets 400.
        content: {"*/*": {schema: {type: string, format: binary, maxLength: 1048576}}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "411": {$ref: "#/components/responses/Invalid"}
        "412": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/Invalid"}
        "414": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
    delete:
      operationId: delete
      tags: [records]
      summary: Delete a key.
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "404": {$ref: "#/components/responses/Absent"}
        "412": {$ref: "#/components/responses/Conflict"}
        "414": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/range:
    get:
      operationId: range
      tags: [records]
      summary: A page of records in the order of their keys' bytes, as they were at one revision.
      parameters:
        - {$ref: "#/components/parameters/Prefix"}
        - {name: after, in: query, allowEmptyValue: true, description: "Only keys above this one: the last of the page before.", schema: {type: string}}
        - {name: revision, in: query, description: "That of the page before, or of a snapshot. The default is a fresh one.", schema: {$ref: "#/components/schemas/Revision"}}
        - {name: limit, in: query, description: A page of large values ends sooner., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: keys_only, in: query, description: Leave out the values., schema: {type: boolean}}
        - {name: readable, in: query, description: Leave out the keys that the gateway may not read. Otherwise a range that could hold any gets 403., schema: {type: boolean}}
      responses:
        "200":
          description: The page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Listing"}}}
        "307":
          description: The time ran out among deleted keys, before any record. The Location goes on after them, at the same revision.
          headers: {Location: {required: true, schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "410": {$ref: "#/components/responses/Compacted"}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/watch:
    get:
      operationId: watch
      tags: [records]
      summary: Final changes in order of revision, with no gap or repeat, for as long as the connection lasts.
      parameters:
        - {$ref: "#/components/parameters/Prefix"}
        - {name: after, in: query, description: "The revision of a listing, or of the last whole line of an earlier watch through any gateway. The default is now.", schema: {$ref: "#/components/schemas/Revision"}}
      responses:
        "200":
          description: |
            A line of JSON for each batch. The first has no changes, and says where the watch begins. While nothing changes, such a line comes
            about each second. If the gateway ends the watch, the last line is a Problem.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Batch"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "410": {$ref: "#/components/responses/Compacted"}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/snapshot:
    post:
      operationId: snapshot
      tags: [records]
      summary: A cut-off. It has every write that was answered before the call, splits no transaction, and lies below every later write.
      responses:
        "200":
          description: Its revision.
          content: {application/json: {schema: {type: object, required: [revision], properties: {revision: {$ref: "#/components/schemas/Revision"}}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/emptying:
    post:
      operationId: emptying
      tags: [records]
      summary: For `clear` and `revert`. It deletes nothing, but keeps salvage from bringing back lost keys with a prefix, as far as the caller may write them.
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
      responses:
        "200":
          description: It is noted, or no shard needs that.
          content: {application/json: {schema: {type: object}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/txn:
    post:
      operationId: txn
      tags: [records]
      summary: Compare, read, write and add to several keys, all at one revision or not at all.
      parameters:
        - name: Idempotency-Key
          in: header
          description: As for a record. It counts for the transaction's lowest key, and each that it may write.
          schema: {type: string, minLength: 1, maxLength: 255}
      requestBody:
        required: true
        description: Up to 128 keys, 4 MiB of values and 64 KiB of all else, in up to 8 MiB of JSON. A field that is unknown, repeated or null gets 400.
        content: {application/json: {schema: {$ref: "#/components/schemas/Txn"}}}
      responses:
        "200":
          description: The branch that is named has happened, and is final.
          headers:
            Ledgerwatch-Repeated: {$ref: "#/components/headers/Repeated"}
          content: {application/json: {schema: {$ref: "#/components/schemas/TxnAnswer"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "409":
          description: Nothing has happened, as an add would have broken its floor, overflowed, or found no number.
          headers:
            Ledgerwatch-Repeated: {$ref: "#/components/headers/Repeated"}
          content: {application/json: {schema: {$ref: "#/components/schemas/TxnAnswer"}}}
        "411": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/transfers:
    post:
      operationId: transfers
      tags: [records]
      summary: Make a batch of payments. Each has an outcome of its own, and is made only while its record is absent.
      parameters:
        - name: Idempotency-Key
          in: header
          description: A repeat under it makes no payment that was called unpaid, or whose record has been deleted since. Another batch under it pays nothing for the payers that they share, and is unknown unless paid.
          schema: {type: string, minLength: 1, maxLength: 255}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [transfers]
              properties:
                transfers:
                  type: array
                  minItems: 1
                  maxItems: 1024
                  items:
                    type: object
                    required: [record, from, to, amount]
                    properties:
                      record: {type: string, description: "The key that names the payment. It gets the payer, payee, amount and memo as JSON."}
                      from: {type: string}
                      to: {type: string}
                      amount: {$ref: "#/components/schemas/Decimal"}
                      floor: {$ref: "#/components/schemas/Decimal"}
                      memo: {type: string, maxLength: 4096}
              example: {transfers: [{record: "pay/f2/{7}17", from: acct/f2/cash, to: acct/f3/cash, amount: "100"}]}
      responses:
        "200":
          description: A result for each transfer, in order. Any of them may have failed.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [record, outcome]
                      properties:
                        record: {type: string}
                        outcome: {type: string, enum: [ok, conflict, short, invalid, denied, refused, unknown]}
                        error: {type: string}
                        revision: {$ref: "#/components/schemas/Decimal"}
                        repeated: {type: boolean, description: It had been paid already.}
                        receipt: {type: string, format: byte, description: An evidence file that shows no other payment.}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "411": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/consent:
    post:
      operationId: consent
      tags: [records]
      summary: Agree to a transaction that another firm will send. It can then take effect once, with this gateway's rights.
      parameters:
        - {name: for, in: query, description: The only firm that may send it., schema: {type: string, minLength: 1}}
        - {name: life, in: query, description: "How long the consent holds, such as 90s or 2h, up to a day.", schema: {type: string, default: 1h}}
      requestBody:
        required: true
        description: The transaction, which must write something and compare no value. Any consents in it are ignored.
        content: {application/json: {schema: {$ref: "#/components/schemas/Txn"}}}
      responses:
        "200":
          description: The consent. Nothing has been changed.
          content:
            application/json:
              schema:
                type: object
                required: [consent, expires]
                properties:
                  consent: {type: string}
                  expires: {type: string, format: date-time, description: By the union's time.}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "411": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/history/{key}:
    get:
      operationId: keyHistory
      tags: [records]
      summary: A key's versions, deletes included, in a file that three firms have signed for.
      description: "`ledgerwatch-verify` checks it offline, and a later page together with those before it. A key that was never written has a history too, with no versions."
      parameters:
        - {name: key, in: path, required: true, description: As for a record., schema: {type: string, minLength: 1}}
        - {name: limit, in: query, description: The most versions on this page., schema: {type: integer, minimum: 1, maximum: 4096, default: 4096}}
        - {name: from, in: query, description: "For a later page: the `Ledgerwatch-Next` of the page before.", schema: {type: string}}
        - {name: format, in: query, description: "In JSON, with no signatures.", schema: {type: string, enum: [json]}}
        - {name: values, in: query, description: "In JSON, add each value that is still kept. A page then ends after 1 MiB of them.", schema: {type: string, enum: ["true"]}}
      responses:
        "200":
          description: The newest versions, or those from `from` back.
          headers:
            Ledgerwatch-Next: {description: Present if the key had earlier versions. They may have expired., schema: {type: string}}
          content:
            application/octet-stream: {schema: {type: string, format: binary}}
            application/json: {schema: {$ref: "#/components/schemas/Page"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "404":
          description: The members have said that they do not keep the versions of this later page. Their silence is a 503.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/receipts/{key}:
    get:
      operationId: receipts
      tags: [records]
      summary: The receipts of this gateway's writes to a key, the highest revision first, if it runs with `--keep-receipts`.
      parameters:
        - {name: key, in: path, required: true, description: As for a record., schema: {type: string, minLength: 1}}
        - {name: before, in: query, description: Only those of a lower revision. Give the last of one page to get the next., schema: {$ref: "#/components/schemas/Revision"}}
      responses:
        "200":
          description: Up to 100 receipts.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/KeptReceipt"}}}}
        "414": {$ref: "#/components/responses/Invalid"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/missing:
    get:
      operationId: missing
      tags: [records]
      summary: Which of the writes whose receipts this gateway has kept are not in their keys' histories, as after a disaster.
      parameters:
        - {name: since, in: query, description: "From when to look, by the gateway's clock. The default is to look at every receipt that is kept.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
      responses:
        "200":
          description: What was found among up to 2,048 receipts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Missing"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/status:
    get:
      operationId: status
      tags: [union]
      summary: Servers and shards, as of three seconds ago at most.
      description: The gateway first polls whoever it has not asked lately, which takes up to a second.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
  /v1/shards:
    get:
      operationId: shards
      tags: [union]
      summary: Every shard's epoch and members, as fresh as the status.
      responses:
        "200":
          description: The shards, by number.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Shard"}}}}
  /v1/shards/{shard}/page:
    post:
      operationId: page
      tags: [records]
      summary: A range of a shard's keys at a revision, signed by two members. `ledgerwatch export` calls this.
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: earlier, in: query, description: "If it is given, the first earlier versions of some rows follow the page.", schema: {type: boolean}}
      requestBody:
        description: A query, as package reference defines it, and then the page's start.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: A page, as package export defines it.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/shards/{shard}/keys:
    post:
      operationId: keys
      tags: [records]
      summary: A range of a shard's keys at a revision, with no values. `ledgerwatch list` calls this.
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: "On the keys. No answer has over 512.", schema: {type: integer, minimum: 1, default: 1000}}
      requestBody:
        description: A query, as package reference defines it, and then the range's start.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The range's end and its records, as `gateway.ParseKeys` reads them.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/load:
    post:
      operationId: load
      tags: [records]
      summary: Writes up to 512 keys, each by itself. `ledgerwatch import` calls this.
      description: After any error, some of the keys may have been written. The request is safe to repeat.
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: A letter for each key. W is written, S was the same already, and D differs and was left alone.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "412":
          description: Another import has moved the series on.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/history:
    get:
      operationId: history
      tags: [union]
      summary: A sample for every two seconds of the last hour that the gateway has run.
      parameters:
        - name: from
          in: query
          description: Leave out samples from before this time, in milliseconds since 1970. The newest is always given.
          schema: {type: integer, format: int64}
      responses:
        "200":
          description: The samples, oldest first.
          content: {application/json: {schema: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Sample"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
  /v1/charter:
    get:
      operationId: charter
      tags: [union]
      summary: The charter, with every amendment that the gateway knows.
      responses:
        "200":
          description: The file that `--charter` takes.
          content: {application/json: {schema: {type: object}}}
    post:
      operationId: amend
      tags: [union]
      summary: Take a charter file's certified amendments, and have the council certify its pending one.
      description: Only the firms' signatures count, not who sends them. Sending them again does no harm.
      requestBody:
        required: true
        description: A file of this union's charter. A pending amendment must have all the signatures that it needs.
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: They are all in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/Adopted"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "409":
          description: The firms have signed another amendment with the same number, or the union is not ready for this one, as `ledgerwatch charter publish` would say.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "411": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}
        "504": {$ref: "#/components/responses/Unknown"}

  /v1/evidence:
    get:
      operationId: listEvidence
      tags: [evidence]
      summary: Proofs, admissions of loss, and challenges that are overdue.
      responses:
        "200": {$ref: "#/components/responses/EvidenceList"}
  /v1/cleared:
    get:
      operationId: listCleared
      tags: [evidence]
      summary: The last few challenges that were overdue and are now answered.
      responses:
        "200": {$ref: "#/components/responses/EvidenceList"}
  /v1/evidence/{id}:
    parameters: [{$ref: "#/components/parameters/EvidenceID"}]
    get:
      operationId: evidenceFile
      tags: [evidence]
      summary: A file, for `ledgerwatch-verify`.
      responses:
        "200": {$ref: "#/components/responses/File"}
        "404": {$ref: "#/components/responses/Absent"}
  /v1/evidence/{id}/answer:
    parameters: [{$ref: "#/components/parameters/EvidenceID"}]
    get:
      operationId: answerFile
      tags: [evidence]
      summary: The answer that cleared a challenge.
      responses:
        "200": {$ref: "#/components/responses/File"}
        "404": {$ref: "#/components/responses/Absent"}
  /v1/evidence/{id}/verdict:
    parameters: [{$ref: "#/components/parameters/EvidenceID"}]
    get:
      operationId: verdict
      tags: [evidence]
      summary: What the verifier says of a file, and of its answer if it has one.
      responses:
        "200":
          description: The verdict. Its texts quote keys that other firms chose, so escape them.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
        "404": {$ref: "#/components/responses/Absent"}
        "500": {$ref: "#/components/responses/Invalid"}

  /healthz:
    get:
      operationId: health
      tags: [gateway]
      summary: Whether any shard serves this gateway.
      responses:
        "200": {description: One does., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: metrics
      tags: [gateway]
      summary: The gateway's metrics, and every server's, for Prometheus.
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
  /v1/openapi.yaml:
    get:
      operationId: openAPI
      tags: [gateway]
      summary: This file.
      responses:
        "200": {description: The file., content: {application/yaml: {}}}
  /:
    get:
      operationId: console
      tags: [gateway]
      summary: The console.
      responses:
        "200": {description: The page., content: {text/html: {}}}
  /console/{file}:
    get:
      operationId: consoleFile
      tags: [gateway]
      summary: One of the console's scripts, styles or pictures.
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The file., content: {"*/*": {}}}
        "404": {description: There is no such file., content: {text/plain: {}}}

components:
  parameters:
    Prefix: {name: prefix, in: query, allowEmptyValue: true, description: "Only keys that begin with these bytes, percent-encoded. A plus sign means a space.", schema: {type: string}}
    EvidenceID: {name: id, in: path, required: true, schema: {type: string}}

  headers:
    ETag:
      description: The key's revision. A key's only ever rise, and no two writes have the same.
      required: true
      schema: {type: string, pattern: '^"[0-9]+"$'}
    Repeated:
      description: The outcome is that of an earlier request with this idempotency key.
      schema: {type: string, enum: ["true"]}
    Receipt:
      description: The result with the signatures of three firms, as an evidence file in base64. It can take the headers over 4 KiB. It is there unless the request declines it.
      schema: {type: string, format: byte}

  responses:
    Written:
      description: The write is final, and on three firms' disks. The ETag is the revision that it wrote.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        Ledgerwatch-Receipt: {$ref: "#/components/headers/Receipt"}
        Ledgerwatch-Repeated: {$ref: "#/components/headers/Repeated"}
    Absent:
      description: There is no such key or file. An absent key has a receipt too.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Conflict:
      description: The condition did not hold, and this copy of the request changed nothing. Without an idempotency key, an earlier copy may be why.
        If the key existed and the gateway may read it, the ETag is its revision.
      headers:
        Ledgerwatch-Receipt: {$ref: "#/components/headers/Receipt"}
        Ledgerwatch-Repeated: {$ref: "#/components/headers/Repeated"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Compacted:
      description: The revision is older than the values that are kept, or than a recovery. List again at a fresh one.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Invalid:
      description: Sending it again will not help. The error says what will.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Denied:
      description: The charter's access rules do not let this gateway's client do that, or the `Host` is not served.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Refused:
      description: This copy of the request had no effect, and never will. It may be sent again.
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unknown:
      description: The write may have taken effect, or may yet. Repeat it only with the same idempotency key, or with a condition.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    File:
      description: An evidence file.
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    EvidenceList:
      description: The list.
      content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Evidence"}}}}

  schemas:
    Revision: {type: string, pattern: "^[0-9]+$", description: "In decimal. It is a string because it passes 2^53."}
    Problem:
      type: object
      required: [outcome, error]
      properties:
        outcome: {type: string, enum: [absent, conflict, short, invalid, denied, refused, unknown, compacted]}
        error: {type: string, description: "What happened, and what to do."}

    Record:
      type: object
      description: A key or a value is text if it is UTF-8, and otherwise in base64.
      required: [revision, writer]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
        deleted: {type: boolean, description: Only in a watch.}
        revision: {$ref: "#/components/schemas/Revision"}
        create_revision: {$ref: "#/components/schemas/Revision"}
        version: {type: integer, description: "The number of writes since the key was created. It leaps at the first put after a restore."}
        writer: {type: string, description: The client that signed this write.}
        leased: {type: boolean, description: "It was put with a lease. Only beside its value."}
    Listing:
      type: object
      required: [revision, records, more]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        more: {type: boolean, description: "There is a further record, or there are deleted keys still to pass."}
    Batch:
      type: object
      description: All the changes after the line before, through its revision. Those of one transaction are in one batch.
      required: [revision, changes]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        changes: {type: array, items: {$ref: "#/components/schemas/Record"}}

    Decimal: {type: string, pattern: "^[-+]?[0-9]+$", description: A whole number of 64 bits.}
    Txn:
      type: object
      properties:
        if: {type: array, maxItems: 128, items: {$ref: "#/components/schemas/Comparison"}}
        then: {type: array, description: What happens if all comparisons hold. It writes a key at most once., items: {$ref: "#/components/schemas/Action"}}
        else: {type: array, description: What happens otherwise., items: {$ref: "#/components/schemas/Action"}}
        consents: {type: array, maxItems: 32, description: What other firms got from /v1/consent for the same transaction., items: {type: string}}
      example:
        if: [{key: pay/17, create_revision: "0"}]
        then: [{add: acct/f2, by: "-100", floor: "0"}, {add: acct/f3, by: "100"}, {put: pay/17, value: f2 pays f3 100}]
        else: [{get: pay/17}]
    Comparison:
      type: object
      description: A key, and one thing to compare. An absent key has 0 for every number, and no comparison of its value holds.
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        is: {type: string, enum: ["=", "!=", "<", ">"], default: "="}
        create_revision: {$ref: "#/components/schemas/Decimal"}
        mod_revision: {$ref: "#/components/schemas/Decimal"}
        version: {$ref: "#/components/schemas/Decimal"}
        value: {type: string, description: "It is compared byte by byte, and not as a number."}
        value_base64: {type: string, format: byte}
    Action:
      type: object
      description: One of `get`, `put`, `delete` and `add` names the key. A put has a value. An add has `by`, and perhaps `floor`.
      properties:
        get: {type: string}
        get_base64: {type: string, format: byte}
        put: {type: string}
        put_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
        delete: {type: string}
        delete_base64: {type: string, format: byte}
        add: {type: string}
        add_base64: {type: string, format: byte}
        by: {$ref: "#/components/schemas/Decimal"}
        floor: {$ref: "#/components/schemas/Decimal"}
    TxnAnswer:
      type: object
      required: [outcome, branch, succeeded, revision, results]
      properties:
        outcome: {type: string, enum: [ok, short]}
        error: {type: string, description: "Which add could not be made, and why."}
        branch: {type: string, enum: [then, else, short]}
        succeeded: {type: boolean, description: The branch is `then`.}
        revision: {$ref: "#/components/schemas/Revision"}
        repeated: {type: boolean, description: The outcome is that of an earlier request with this idempotency key.}
        results: {type: array, description: One for each action of the branch., items: {$ref: "#/components/schemas/Effect"}}
        receipt: {type: string, format: byte, description: "One evidence file with the receipts of all its shards. If it only reads, that has its keys at the revision, and is left out unless the policy lets the caller read them all."}
    Effect:
      type: object
      required: [op]
      properties:
        op: {type: string, enum: [get, put, delete, add]}
        key: {type: string}
        key_base64: {type: string, format: byte}
        deleted: {type: boolean, description: A delete found the key. A repeat leaves it out if that can no longer be learnt.}
        found: {type: boolean, description: "A get found the key, which the other fields then describe."}
        value: {type: string}
        value_base64: {type: string, format: byte}
        create_revision: {$ref: "#/components/schemas/Revision"}
        mod_revision: {$ref: "#/components/schemas/Revision"}
        version: {$ref: "#/components/schemas/Decimal"}

    Missing:
      type: object
      required: [since, checked, missing]
      properties:
        since: {type: string, format: date-time}
        checked: {type: integer}
        unreadable: {type: integer, description: "Those among them that were not checked, since the gateway may not read their keys. Their shards were never restored."}
        next: {type: string, description: Absent on the last page.}
        missing:
          type: array
          items:
            type: object
            required: [key, revision, op, time, unsure]
            properties:
              key: {type: string, format: byte}
              revision: {type: string}
              op: {type: string, enum: [put, delete, add]}
              time: {type: string, format: date-time, description: By the gateway's clock.}
              unsure: {type: boolean, description: "The gateway may not read the key, or its history is not to be had that far back, or not in time, so it may be there."}

    KeptReceipt:
      type: object
      required: [revision, op, time, receipt]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        op: {type: string, enum: [put, delete, add]}
        time: {type: string, format: date-time, description: "When the receipt came, by the gateway's clock."}
        receipt: {type: string, format: byte, description: An evidence file.}
    Page:
      type: object
      required: [versions]
      properties:
        versions: {type: array, description: Newest first., items: {$ref: "#/components/schemas/SignedWrite"}}
        next: {type: string, description: As in `Ledgerwatch-Next`.}
    SignedWrite:
      type: object
      required: [revision, op, writer, firm, time, value_bytes]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        op: {type: string, enum: [put, delete, add]}
        writer: {type: string}
        firm: {type: string}
        time: {type: string, format: date-time, description: As the writer gave it.}
        value_sha256: {type: string, description: "Of 16 random bytes and then the value, so that it gives no value away."}
        value_bytes: {type: integer}
        value: {type: string, description: "If it was asked for, is still kept, and is UTF-8."}
        value_base64: {type: string, format: byte, description: In place of one that is not UTF-8.}
        if_revision: {type: string, description: "Its condition, if it had one. 0 is absent."}

    Adopted:
      type: object
      required: [charter_version]
      properties:
        charter_version: {type: integer, description: The number of amendments that the gateway now knows.}
    Status:
      type: object
      required: [name, union, charter_version, rules, build, firm, client, shards, serving, at_home, stopped, needed_amendment, stand_ins, filling, council, warnings, servers, audit_lag_s, sent_bytes]
      properties:
        name: {type: string, description: The union's.}
        union: {type: string, description: The hash of the founding charter.}
        rules: {type: integer, description: The version of the rules that the union goes by.}
        build: {$ref: "#/components/schemas/Build"}
        charter_version: {type: integer, description: The number of amendments.}
        firm: {type: string, description: The gateway's.}
        client: {type: string, description: The client as which the gateway speaks.}
        shards: {type: integer}
        serving: {type: integer}
        at_home: {type: integer, description: Shards that have the servers and the leader which the charter gives them.}
        stopped: {type: array, description: "Every shard that does not serve, the worst causes first.", items: {$ref: "#/components/schemas/Stoppage"}}
        stand_ins: {type: array, description: "The members that keep a shard's new entries, and lack its records.", items: {$ref: "#/components/schemas/Duty"}}
        filling: {type: array, description: The servers that are fetching what they lack., items: {$ref: "#/components/schemas/Duty"}}
        council: {$ref: "#/components/schemas/Council"}
        needed_amendment: {type: string, description: "The arguments of `ledgerwatch charter amend FILE` that recover the shards which have lost two disks, or empty."}
        warnings: {type: array, description: "What would make the next failure costly, and what to do.", items: {type: string}}
        servers:
          type: array
          description: Those that have retired and hold no seat are left out, unless they are exposed.
          items: {$ref: "#/components/schemas/Server"}
        audit_lag_s: {type: number, description: The worst of any server.}
        sent_bytes: {$ref: "#/components/schemas/Traffic"}
    Stoppage:
      type: object
      description: The shards that do not serve for one reason.
      required: [cause, reason, shards]
      properties:
        cause: {type: string, enum: [gone back, frozen, disks lost, members away, no council, no third firm, cut off, filling, changing, slow]}
        reason: {type: string, description: "In words, with the remedy. Commands are in backquotes."}
        shards: {type: array, items: {type: integer}}
    Duty:
      type: object
      required: [server, shards]
      properties:
        server: {type: string}
        shards: {type: array, items: {type: integer}}
    Shard:
      type: object
      required: [shard, epoch, era, members, stand_ins, at_home, serving]
      properties:
        shard: {type: integer}
        epoch: {type: integer, description: 0 if it has never served.}
        era: {type: integer, description: "The number of its newest `recover` amendment, or 0."}
        members: {type: array, description: The leader first., items: {type: string}}
        stand_ins: {type: array, items: {type: string}}
        at_home: {type: boolean}
        serving: {type: boolean}
    Council:
      type: object
      description: With fewer than the quorum voting, no member of a shard can be replaced, and no amendment can pass.
      required: [voting, quorum, councillors]
      properties:
        voting: {type: integer}
        quorum: {type: integer}
        councillors: {type: array, items: {$ref: "#/components/schemas/Councillor"}}
    Councillor:
      type: object
      required: [name, firm, reachable, voting, height]
      properties:
        name: {type: string}
        firm: {type: string}
        reachable: {type: boolean, description: It answers this gateway.}
        voting: {type: boolean, description: "It has caught up, and is in touch with enough others to decide, and gives the union's time."}
        no_time: {type: boolean, description: It is not counted only because it gives no time.}
        height: {type: integer, description: Of its log.}
        build: {$ref: "#/components/schemas/Build"}
        refused: {type: string, description: As for a server.}
    Server:
      type: object
      description: The state is this gateway's own finding. From `leads` on, the figures are the server's word.
      required: [name, firm, state, standing, reachable, seats, leads, filling, starting, audit_lag_s, served, ops_s, cpu_s, log_bytes, disk_free_bytes, disk_size_bytes, sent_bytes]
      properties:
        name: {type: string, description: "Once its key is rotated, the old server is NAME#ID."}
        firm: {type: string}
        state: {type: string, enum: [trusted, suspected, exposed]}
        standing: {type: string, enum: [active, draining, evicted]}
        reachable: {type: boolean, description: It answers this gateway.}
        build: {$ref: "#/components/schemas/Build"}
        refused: {type: string, description: "Why this gateway cannot work with that build, if it cannot."}
        seats: {type: integer}
        leads: {type: integer}
        filling: {type: integer, description: "Shards for which it is fetching records, ledger or old versions."}
        starting: {type: boolean, description: It waits for the councillors to say whether its disk is old.}
        audit_lag_s: {type: number, description: The age of the oldest entry that it has yet to replay.}
        no_time_s: {type: number, description: "For how long it has lacked the union's time, and so has taken no writes. Under 3 s counts as 0."}
        served: {type: integer, description: Operations since it started.}
        ops_s: {type: number}
        cpu_s: {type: number}
        log_bytes: {type: integer}
        archive:
          type: object
          nullable: true
          description: Null if it keeps none.
          properties:
            lag_s: {type: number, description: The time since the archive last lacked nothing that has a receipt.}
            shards_behind: {type: integer}
            gaps: {type: integer, description: Runs of entries that it will never have.}
            failure: {type: string, description: Why the last file could not be written.}
        salvage_files: {type: array, items: {type: string}, description: Those that its firm has not signed off.}
        disk_free_bytes: {type: integer}
        disk_size_bytes: {type: integer, description: 0 if unknown.}
        sent_bytes: {$ref: "#/components/schemas/Traffic"}
    Build:
      type: object
      description: A program, by its own word.
      required: [oldest_protocol, protocol, rules, version, commit]
      properties:
        oldest_protocol: {type: integer}
        protocol: {type: integer}
        rules: {type: integer, description: The newest that it knows.}
        version: {type: string}
        commit: {type: string}
    Traffic:
      type: object
      required: [data, commitment, audit, ping, council]
      properties:
        data: {type: integer, description: "Requests, replies and replication."}
        commitment: {type: integer, description: The authenticators and clients' signatures on those.}
        audit: {type: integer, description: "Spot checks, challenges, their answers, and evidence."}
        ping: {type: integer}
        council: {type: integer, description: Proposals and decisions.}
    Sample:
      type: object
      description: |
        A figure is absent if there was nothing to measure. While nobody asks for the status, a server may be
        polled only every 7 s, so in a large union the union's figures are averages over a longer time.
      required: [unix_ms, ops_s, audit_lag_s, gateway_ops_s]
      properties:
        unix_ms: {type: integer, format: int64}
        ops_s: {type: number, description: The whole union's.}
        audit_lag_s: {type: number}
        audit_ratio: {type: number, description: "Audit ÷ data, of the bytes that servers send."}
        gateway_ops_s: {type: number}
        read_p99_ms: {type: number, description: "At this gateway, failures included."}
        write_p99_ms: {type: number}

    Evidence:
      type: object
      required: [id, kind, server, since]
      properties:
        id: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        server: {type: string}
        since: {type: string, format: date-time, description: "When this gateway first held it, by its own clock."}
    Kind: {type: string, enum: [fork, deviation, challenge, loss]}
    Verdict:
      type: object
      required: [id, kind, server, since, firm, finding, text, bytes, answered]
      properties:
        id: {type: string}
        kind: {$ref: "#/components/schemas/Kind"}
        server: {type: string}
        since: {type: string, format: date-time}
        firm: {type: string}
        finding: {type: string, enum: [guilty, open, cleared, loss]}
        text: {type: string, description: What `ledgerwatch-verify` prints.}
        bytes: {type: integer, description: The size of the file.}
        answered: {type: boolean, description: There is an answer to download.}
        guilt: {$ref: "#/components/schemas/Guilt"}
    Guilt:
      type: object
      required: [shard, incarnation, position, where, signed, required]
      properties:
        shard: {type: integer, description: "0 for a fork of seals, which concerns no shard."}
        incarnation: {type: string}
        position: {type: integer, description: "The index of the entry, or the number of the seal."}
        where: {type: string, description: The same in words.}
        after: {type: string, description: "The input that it answered, if the proof has one."}
        signed: {type: string, description: What the server signed.}
        required: {type: string, description: What the rules required.}
