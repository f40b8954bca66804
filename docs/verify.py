#!/usr/bin/env python3
"""Usage: verify.py CHARTER EVIDENCE...

Verifies Ledgerwatch receipts, histories and fork proofs by evidence-format.md, and shares no
code with ledgerwatch-verify. It does not work out who holds a shard; the document
says why guilt does not depend on that, and what it leaves unchecked in a receipt.
It needs Python 3.8 and nothing else.

It prints a line for each file. A later page of a history goes on from the file
before it. The exit status is for the last: 0 if guilt is
proven, 1 if it is invalid, 2 if there is no verdict, 3 for a genuine receipt or history.
"""
import base64
import collections
import datetime
import fractions
import hashlib
import json
import re
import sys


class Invalid(Exception):
    pass


def need(condition, otherwise):
    if not condition:
        raise Invalid(otherwise)


def H(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


# Notation

def num(n):
    need(type(n) is int and 0 <= n < 2**64, "a number is out of range")
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + num(n >> 7)


def text(s):
    return num(len(s.encode())) + s.encode()


def listed(items, each):
    return num(len(items)) + b"".join(map(each, items))


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def fixed(self, n):
        self.at += n
        need(self.at <= len(self.data), "the input ends early")
        return self.data[self.at - n:self.at]

    def num(self, below=2**64):
        start, n = self.at, 0
        for shift in range(0, 70, 7):
            byte = self.fixed(1)[0]
            n |= (byte & 127) << shift
            if byte < 128:
                break
        need(n < below and num(n) == self.data[start:self.at], "a number is too large, or not in its shortest form")
        return n

    def id(self):
        return self.num(2**32)

    def str(self, most):
        return self.fixed(self.num(most + 1))

    def hashes(self, most):
        return [self.fixed(32) for _ in range(self.num(most + 1))]

    def ended(self):
        return self.at == len(self.data)


# Signatures. Points are projective (x, y, z). Nothing here is secret, so speed may vary.

P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
IDENTITY = (0, 1, 1)


def add(a, b):
    """The Edwards addition law, which has no special cases on this curve."""
    (x1, y1, z1), (x2, y2, z2) = a, b
    zz, xx, yy = z1 * z2 % P, x1 * x2 % P, y1 * y2 % P
    t = D * xx * yy % P
    below_x, below_y = (zz * zz + t) % P, (zz * zz - t) % P
    return zz * (x1 * y2 + y1 * x2) * below_y % P, zz * (yy + xx) * below_x % P, below_x * below_y % P


def times(n, a):
    total = IDENTITY
    for bit in bin(n)[2:]:
        total = add(total, total)
        if bit == "1":
            total = add(total, a)
    return total


def same(a, b):
    return (a[0] * b[2] - b[0] * a[2]) % P == 0 and (a[1] * b[2] - b[1] * a[2]) % P == 0


def point(encoded):
    odd, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    need(y < P and x * x % P == square and not (x == 0 and odd), "a point is not on the curve, or is misspelt")
    return (x if x % 2 == odd else P - x), y, 1


B = point((4 * pow(5, -1, P) % P).to_bytes(32, "little"))


def check_signature(key, purpose, union, digest, signature):
    message = b"ledgerwatch/1 " + purpose + b"\0" + union + digest
    r, s = signature[:32], int.from_bytes(signature[32:], "little")
    k = int.from_bytes(hashlib.sha512(r + key + message).digest(), "little") % L
    need(s < L and same(times(8 * s, B), times(8, add(point(r), times(k, point(key))))), "a signature is wrong")


# The charter

Member = collections.namedtuple("Member", "name firm key server")
UNITS = {"d": 86400 * 10**9, "h": 3600 * 10**9, "m": 60 * 10**9, "s": 10**9, "ms": 10**6, "us": 1000, "µs": 1000, "ns": 1}
CHANGES = "add-server add-client rotate-key drain-server evict-server revoke-client set-access add-firm remove-firm rotate-firm-key set-term waive-voucher restore"


def unique(pairs):
    need(len(dict(pairs)) == len(pairs), "a field is repeated")
    return dict(pairs)


def fields(thing, **defaults):
    need(thing.keys() <= defaults.keys(), "a field is unknown")
    return [thing.get(name) or default for name, default in defaults.items()]


def unhex(digits, size):
    need(re.fullmatch("[0-9a-f]{%d}" % (2 * size), digits), "a key or signature is not in lower-case hexadecimal")
    return bytes.fromhex(digits)


def nanoseconds(limit):
    term = r"([0-9]+\.?[0-9]*|\.[0-9]+)(h|ms|m|s|us|µs|ns)"
    days, rest = re.fullmatch("(?:([0-9]{1,5})d)?(.*)", limit, re.DOTALL).groups()
    need(re.fullmatch(f"({term})+|0", rest) or days and not rest, "a limit is not a time")
    return int(days or 0) * UNITS["d"] + sum(int(fractions.Fraction(n) * UNITS[unit]) for n, unit in re.findall(term, rest))


def rule(thing):
    prefix, read, write = fields(thing, prefix="", read=[], write=[])
    return text(prefix) + listed(read, text) + listed(write, text)


def change(thing):
    *texts, rules, shard, seats = fields(thing, change="", name="", firm="", key="", address="", term="", rules=[], shard=0, seats=[])
    need(texts[0] in CHANGES.split(), "a change is of no known kind")
    return b"".join(map(text, texts)) + listed(rules, rule) + num(shard) + listed(seats, text)


class Charter:
    def __init__(self, file):
        name, firms, servers, clients, shards, scatter, limits, access, signatures, amendments, _, _, _ = fields(
            json.loads(file.decode(), object_pairs_hook=unique), name="", firms=[], servers=[], clients=[], shards=0, scatter=4,
            limits={}, access=[], signatures={}, amendments=[], moves=[], pending=None, unpublished=0)
        self.taken, self.firms, self.members, self.shards = set(), {}, [], shards
        need(len(firms) >= 4, "there are fewer than four firms")
        terms = b"ledgerwatch charter 1" + text(name) + listed(firms, self.firm)
        terms += listed(servers, lambda m: self.founder(m, True)) + listed(clients, lambda m: self.founder(m, False))
        usual = dict(retention="1h", grace="24h", patience="5s", absence="10m", history="30d")
        *others, absence, history = [nanoseconds(given) or nanoseconds(default) for given, default in zip(fields(limits, **usual), usual.values())]
        terms += b"".join(map(num, [shards, scatter, *others]))
        kept_as_usual = history == nanoseconds("30d")
        if absence != nanoseconds("10m") or access or not kept_as_usual:
            terms += num(absence) + listed(access, rule)
        if not kept_as_usual:
            terms += num(history)
        self.union = previous = H(terms)
        self.agreed(signatures, b"charter", bytes(32), self.union)

        for n, amendment in enumerate(amendments, 1):
            number, changes, signatures = fields(amendment, number=0, changes=[], signatures={})
            need(number == n, "the amendments are out of order")
            previous = H(b"ledgerwatch amendment 1", previous, num(n), listed(changes, change))
            self.agreed(signatures, b"amendment", self.union, previous)
            before = len(self.members)
            for c in changes:
                if c["change"] == "rotate-key":
                    old = {m.name: m for m in self.members}[c["name"]]
                    self.taken.remove(old.name)
                    self.enrol(old.name, old.firm, c["key"], old.server)
                elif c["change"] in ("add-server", "add-client"):
                    self.enrol(c["name"], c["firm"], c["key"], c["change"] == "add-server")
                elif c["change"] == "add-firm":
                    self.firms[c["name"]] = self.claim(c["name"], c["key"])
                elif c["change"] == "remove-firm":
                    need(self.firms.pop(c["name"], None), "a firm that is not in the union leaves it")
                elif c["change"] == "rotate-firm-key":
                    need(c["name"] in self.firms and c["name"] in signatures, "a firm has not signed for its own key")
                    self.taken.remove(c["name"])
                    self.firms[c["name"]] = self.claim(c["name"], c["key"])
            need(all(m.firm in signatures for m in self.members[before:]), "a firm has not signed for its own member's key")

    def claim(self, name, digits):
        key = unhex(digits, 32)
        need(re.fullmatch("[a-z0-9][a-z0-9._-]{0,62}", name) and not {name, key} & self.taken, "a name is odd, or a name or key is repeated")
        need(not same(point(key), IDENTITY) and same(times(L, point(key)), IDENTITY), "a key is weak")
        self.taken |= {name, key}
        return key

    def enrol(self, name, firm, digits, server):
        need(firm in self.firms, "a member is of no firm")
        self.members.append(Member(name, firm, self.claim(name, digits), server))

    def firm(self, thing):
        name, digits = fields(thing, name="", key="")
        self.firms[name] = self.claim(name, digits)
        return text(name) + self.firms[name]

    def founder(self, thing, server):
        name, firm, digits, address = fields(thing, name="", firm="", key="", address="")
        self.enrol(name, firm, digits, server)
        return text(name) + num(list(self.firms).index(firm)) + self.members[-1].key + (text(address) if server else b"")

    def agreed(self, signatures, purpose, union, digest):
        need(signatures.keys() <= self.firms.keys() and 3 * len(signatures) > 2 * len(self.firms), "no quorum of firms has signed")
        for firm, digits in signatures.items():
            check_signature(self.firms[firm], purpose, union, digest, unhex(digits, 64))

    def member(self, number):
        need(1 <= number <= len(self.members), "an ID names no member in the charter")
        return self.members[number - 1]

    def server(self, number):
        need(1 <= number <= len(self.members) and self.members[number - 1].server, "an ID names no server in the charter")
        return self.members[number - 1]


# Chains and seals

Stream = collections.namedtuple("Stream", "server incarnation shard number")


def link(prev, position, digest):
    return H(b"\2", prev, position.to_bytes(8, "big"), digest)


def climb(r, reached):
    """Reads a path, and returns the root that it leads to from a leaf."""
    siblings = r.hashes(32)
    lefts = r.num(2 ** len(siblings))
    for i, sibling in enumerate(siblings):
        reached = H(b"\1", sibling, reached) if lefts >> i & 1 else H(b"\1", reached, sibling)
    return reached


def authenticator(charter, r):
    """Reads a genuine authenticator, and returns its stream, position, digest and hash."""
    stream = Stream(r.id(), r.fixed(16), r.id(), r.num(2**62))
    position, prev, digest = r.num(2**62), r.fixed(32), r.fixed(32)
    need(position > 0, "an authenticator is for position 0")
    signed = link(prev, position, digest)
    root = climb(r, H(b"\0", num(stream.shard), num(stream.number), num(position), signed))
    check_signature(charter.server(stream.server).key, b"seal", charter.union, H(num(stream.server), stream.incarnation, root), r.fixed(64))
    return stream, position, digest, signed


# Files

STATUSES = ["done", "the condition does not hold", "not the leader", "busy", "waiting for a join grant", "outcome unknown", "session expired", "denied"]


GET, PUT, DELETE, HEADS = 1, 2, 3, 7
OPERATIONS = {GET: "get", PUT: "put", DELETE: "delete", HEADS: "read of the history"}
Body = collections.namedtuple("Body", "op client key said")
Reply = collections.namedtuple("Reply", "request said newest")


def body(r):
    op = r.fixed(1)[0]
    need(op in OPERATIONS, "the operation is unknown")
    client, key = r.id(), r.str(1024)
    need(key, "the key is empty")
    said = f"client {client}'s {OPERATIONS[op]} of key {key!r}"
    if op != GET:
        when = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=r.num(2**47))
        said += f" at {when.isoformat(timespec='milliseconds')}Z"
    if op in (GET, HEADS):
        r.fixed(8)
    else:
        _, seq = r.num(2**62), r.num(2**62)
        r.num(min(256, seq + 1))
        if r.num(2):
            expected = r.num()
            said += f" if absent since revision {expected - 2**61}" if expected >> 61 == 1 else f" if at revision {expected}"
    if op == PUT:
        said += f" with value {r.fixed(32).hex()} of {r.num(2**20 + 1)} bytes"
    return Body(op, client, key, said)


def version_link(r):
    revision = r.num(2**62)
    return revision, r.fixed(32) if revision else b""


def reply(r):
    """Returns the request, the reply in words, and the link to the key's newest version if it has heads."""
    need(r.fixed(1) == b"\x09", "the entry is not a reply")
    request, status = body(r), r.fixed(1)[0]
    if status in (0x81, 0x82):
        need(r.num(2**32) > 0, "the waiver is 0")
        status -= 0x80
    index, newest = r.num(), None
    need(1 <= status <= len(STATUSES), "the status is unknown")
    if status <= 2:
        r.num(), r.fixed(16)  # the point of the log
    said = f"{request.said}: {STATUSES[status - 1]}, index {index}"
    if request.op == HEADS and status == 1:
        newest = version_link(r)
        version_link(r), r.num(2**62), r.fixed(32)
        said += f", newest version at revision {newest[0]}"
    else:
        revision = r.num()
        said += f", revision {revision}"
        if request.op == GET and revision:
            said += f", value {r.fixed(32).hex()}, created at {r.num()}, version {r.num()}, written by client {r.id()}"
    need(r.ended(), "bytes follow the reply")
    return Reply(request, said, newest)


def acknowledgement(r):
    """Returns the number and incarnation of the stream that it is addressed to, and its root of results."""
    kind, message_type = r.fixed(2)
    need(kind == 8 and message_type in (2, 4), "the second entry is not an acknowledgement")
    r.num(3)
    to = r.num(2**62), r.fixed(16)
    for _ in range(7):
        r.num(2**62)
    flags = r.num(128)
    hashes = [r.fixed(32) for bit in (0x20, 0x40) if flags & bit]
    need(flags & 0x40 and bytes(32) not in hashes, "the acknowledgement has no root of results, or a hash of zeros")
    need(r.ended(), "bytes follow the acknowledgement")
    return to, hashes[-1]


def second_signer(charter, r, leader, entry):
    """Reads the last part of a receipt, and returns the server that has acknowledged the reply."""
    stream, _, digest, _ = authenticator(charter, r)
    message = r.str(256)
    need(H(message) == digest, "the acknowledgement is not the one that was signed")
    to, results = acknowledgement(Reader(message))
    need(climb(r, H(b"\0", entry)) == results, "the acknowledgement is not of this reply")
    need(stream.shard == leader.shard and to == (leader.number, leader.incarnation), "the acknowledgement is for another stream")
    follower = charter.server(stream.server)
    need(follower.firm != charter.server(leader.server).firm, "both signatures are one firm's")
    return follower


def signed_reply(charter, r):
    """Reads a receipt, and returns its stream, its reply, its second signer or None, and all that in words."""
    stream, position, digest, _ = authenticator(charter, r)
    entry = r.str(1280)
    need(H(entry) == digest, "the reply is not the one that was signed")
    answer = reply(Reader(entry))
    need(int.from_bytes(H(answer.request.key)[-8:], "big") % charter.shards == stream.shard, "the key belongs to another shard")
    deed = f"signed at position {position} a reply to {answer.said}"
    if not r.num(2):
        return stream, answer, None, f"{deed}; no follower has signed it, so it is no receipt for a result"
    follower = second_signer(charter, r, stream, entry)
    return stream, answer, follower, f"{deed}; {follower.name} of firm {follower.firm} has signed that result too"


def receipt(charter, r, _):
    stream, _, _, deed = signed_reply(charter, r)
    return "genuine", stream, deed, None


Page = collections.namedtuple("Page", "stream key next")


def version(charter, r, link, key):
    """Reads the version that a link names. Returns the link to the key's version before, and the write in words."""
    start = r.at
    need(r.fixed(1) == b"V", "a version is malformed")
    revision, of_key, of_shard = r.num(2**62), version_link(r), version_link(r)
    need(of_key[0] <= of_shard[0] < revision, "a version names a later one")
    signed_from = r.at
    write = body(r)
    leaf, signature = H(b"\0", r.data[signed_from:r.at]), Reader(r.str(323))
    need((revision, H(r.data[start:r.at])) == link, "a version has been changed, removed, added or moved")
    need(write.op in (PUT, DELETE) and write.key == key, "a version is no write to the key")
    writer = charter.member(write.client)
    need(not writer.server, "a version's writer is no client")
    check_signature(writer.key, b"requests", charter.union, climb(signature, leaf), signature.fixed(64))
    need(signature.ended(), "bytes follow a writer's signature")
    return of_key, f"revision {revision}, signed by {writer.name} of firm {writer.firm}: {write.said}"


def history(charter, r, page):
    """Reads a page of a history. page is what the file before it has left off at, or None."""
    first = r.num(2)
    if first:
        stream, answer, follower, deed = signed_reply(charter, r)
        key = answer.request.key
        need(follower and answer.newest, "a history does not begin with two firms' receipt for a read of heads")
        charter.member(answer.request.client)
        page = Page(stream, key, answer.newest)
    else:
        need(page, "a later page of a history lacks the pages before it")
        deed = "signed for the history that this page goes on with"
    count, link = r.num(4096 + 1), page.next
    need(count > 0 or first and link[0] == 0, "a page has no version")
    for _ in range(count):
        link, said = version(charter, r, link, page.key)
        deed += f"; {said}"
    deed += f"; INCOMPLETE, as it lacks revision {link[0]} and any before" if link[0] else "; COMPLETE"
    return "genuine", page.stream, deed, page._replace(next=link)


def trail(charter, r):
    start = position, reached = r.num(2**62), r.fixed(32)
    for digest in r.hashes(2**17):
        position += 1
        reached = link(reached, position, digest)
    stream, end, _, signed = authenticator(charter, r)
    need((position, reached) == (end, signed), "a trail does not lead to its authenticator")
    return (stream, *start)


def fork(charter, r, _):
    (stream, position, one), (stream2, position2, other) = trail(charter, r), trail(charter, r)
    need((stream, position) == (stream2, position2) and one != other, "the trails are not two hashes at one position of one stream")
    return "guilty", stream, f"signed both {one.hex()} and {other.hex()} at position {position}", None


def check_bounds(charter, r):
    """Reads a segment. Whether it deviates takes the reference, but one beyond the bounds shows nothing."""
    start = r.at
    r.fixed(32)
    kinds = [r.str(2**22)[:1] for _ in range(r.num(2**16 + 1))][2:]
    after = kinds[kinds.index(b"\7"):] if b"\7" in kinds else []
    need(not any(b"\1" <= kind <= b"\6" for kind in after), "an input follows the segment's closing checkpoint")
    authenticator(charter, r)
    for _ in range(r.num(2**16 + 1)):
        r.str(2**13)
    if r.num(2):
        for _ in range(r.num(2**16 + 1)):
            climb(r, b""), r.fixed(64)
        if r.num(2):  # a handover, whose signature bears only on a clean segment
            r.id(), r.fixed(16), r.id(), r.num(), r.num(), r.fixed(64), climb(r, b""), r.fixed(64)
        r.fixed(64)
    need(r.at - start <= 16 << 20, "the segment is too large")


def skip_moves(r):
    count = r.num(2**12 + 1)
    need(count > 0, "an empty list of moves is not left out")
    for _ in range(count):
        r.num(2**17), r.num(), r.id(), r.id(), r.id(), r.fixed(32), r.num(3), r.id()
        if any(r.fixed(32)):
            r.num(), r.num()
        r.fixed(128)
        need(r.id() != 0, "a move has no approver")
        r.fixed(64)


def judge(charter, file, page):
    if re.fullmatch(rb"[A-Za-z0-9+/=\r\n]+", file.strip()):
        file = base64.b64decode(file + b"==")
    elif not file.startswith(b"ledgerwatch ") and base64.b64encode(b"ledgerwatch evidence ") in file.replace(b"\0", b""):
        return "none", "the evidence is within other text: give its base64 alone, or use ledgerwatch-verify", None
    r = Reader(file)
    need(len(file) <= 24 << 20 and r.fixed(23) == b"ledgerwatch evidence 2\n", "this is no evidence file")
    need(r.fixed(32) == charter.union, "the file is from another union")
    kind = r.fixed(1)[0]
    need(1 <= kind <= 7, "the file is of no known kind")
    if kind == 2:
        check_bounds(charter, r)
    if kind not in (1, 3, 7):
        return "none", "this is no fork, receipt or history: use ledgerwatch-verify", None
    verdict, stream, deed, page = {1: fork, 3: receipt, 7: history}[kind](charter, r, page)
    if not r.ended():
        skip_moves(r)
    need(r.ended(), "bytes follow the end")
    server = charter.server(stream.server)
    return verdict, (f"{server.name} of firm {server.firm}, in stream {stream.number} of incarnation {stream.incarnation.hex()} "
                     f"on shard {stream.shard} of union {charter.union.hex()}, {deed}"), page


def judge_as_saved(charter, file, page):
    if re.match(rb"ledgerwatch evidence 2\r|[\x80-\xff]{2,3}ledgerwatch evidence ", file[:64].replace(b"\0", b"")):
        return "none", "this binary file was saved as text, which has changed its bytes", None
    try:
        return judge(charter, file, page)
    except Invalid:
        for ending in b"\n", b"\r\n":  # which an editor may have added
            try:
                if file.endswith(ending):
                    return judge(charter, file.removesuffix(ending), page)
            except Invalid:
                pass
        raise


def verdict_on(charter, path, page):
    try:
        with open(path, "rb") as f:
            return judge_as_saved(charter, f.read((32 << 20) + 1), page)
    except (Invalid, ValueError) as why:
        return "invalid", why, None
    except OSError as why:
        return "none", why, None


def main(arguments):
    if len(arguments) < 2:
        print(__doc__, file=sys.stderr)
        return 2
    try:
        with open(arguments[0], "rb") as f:
            charter = Charter(f.read())
    except (Invalid, OSError, ValueError, TypeError, KeyError, AttributeError) as why:  # JSON may have any shape
        print(f"none: the charter cannot be used: {why}")
        return 2
    page = None
    for path in arguments[1:]:
        verdict, why, page = verdict_on(charter, path, page)
        print(f"{verdict}: {why}")
    return ["guilty", "invalid", "none", "genuine"].index(verdict)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
