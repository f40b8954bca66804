openapi: 3.0.3
info:
  title: Ledgerwatch gateway
  version: "1"
  description: |
    A gateway is one firm's door to a union. Whoever reaches it acts as its client, so it
    listens on loopback, or else demands a TLS client certificate. Without TLS it answers
    403 to any `Host` but a loopback name. Whatever takes GET takes HEAD too.

    A header or parameter that is described here may be left out, but not left empty. A path that takes
    parameters refuses any other, and any that is repeated. Any request gets 503 while its caller has used up its share of the gateway.

    Fields may be added to any object: ignore those that you do not know.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:8080
tags:
  - {name: records, description: "Keys and values, one key at a time."}
  - {name: union, description: The union as this firm sees it.}
  - {name: evidence, description: "Proofs, challenges and admissions of loss."}
  - {name: gateway, description: The gateway itself.}

paths:
  /v1/kv/{key}:
    parameters:
      - name: key
        in: path
        required: true
        description: 1 to 1,024 bytes of any kind, percent-encoded. Slashes and dots mean nothing. There must be no query.
        schema: {type: string, minLength: 1}
      - name: If-Match
        in: header
        description: Only if the key is at this one revision.
        schema: {type: string, example: '"17"'}
      - name: If-None-Match
        in: header
        description: Only if the key is absent. Give one condition at most.
        schema: {type: string, enum: ["*"]}
      - name: Ledgerwatch-Confirm
        in: header
        description: |
          Answer only when both other replicas have confirmed the reply, which takes about two seconds. If they
          do not, a write gets 504 and a read 503, each with its receipt. A write with If-Match first waits until the answers that
          showed that revision are confirmed, and gets 503 if they are not.
        schema: {type: boolean}
    get:
      operationId: get
      tags: [records]
      summary: Read a key. The answer is never stale.
      responses:
        "200":
          description: The value.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Ledgerwatch-Receipt: {$ref: "#/components/headers/Receipt"}
            Ledgerwatch-Writer: {description: The client that signed the value., schema: {type: string}}
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "404": {$ref: "#/components/responses/Absent"}
        "412": {$ref: "#/components/responses/Conflict"}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/RefusedOrReadAgain"}
    put:
      operationId: put
      tags: [records]
      summary: Write a key.
      requestBody:
        description: |
          The value, of up to 1 MiB, byte for byte. A body with a `Content-Encoding`, or a multipart one, gets 415.
          An empty value needs `Content-Length: 0`, and a request with no body at all gets 411.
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
        "503": {$ref: "#/components/responses/RefusedOrReadAgain"}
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
        "503": {$ref: "#/components/responses/RefusedOrReadAgain"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/history/{key}:
    get:
      operationId: keyHistory
      tags: [records]
      summary: A key's versions, deletes included, in a file that two firms have signed for.
      description: "`ledgerwatch-verify` checks it offline, and a later page together with those before it. A key that was never written has a history too, with no versions."
      parameters:
        - {name: key, in: path, required: true, description: As for a record., schema: {type: string, minLength: 1}}
        - {name: limit, in: query, description: The most versions on this page., schema: {type: integer, minimum: 1, maximum: 4096, default: 4096}}
        - {name: from, in: query, description: "For a later page: the `Ledgerwatch-Next` of the page before.", schema: {type: string}}
        - {name: format, in: query, description: "In JSON, with no signatures.", schema: {type: string, enum: [json]}}
        - {name: Ledgerwatch-Confirm, in: header, description: As for a read of a record., schema: {type: boolean}}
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
          description: No replica that answers keeps the versions of this later page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "414": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/receipts/{key}:
    get:
      operationId: receipts
      tags: [records]
      summary: The receipts of this gateway's writes to a key, the highest revision first, if it runs with `--keep-receipts`.
      parameters:
        - {name: key, in: path, required: true, description: Percent-encoded., schema: {type: string, minLength: 1}}
        - {name: before, in: query, description: Only those of a lower revision. Give the last of one page to get the next., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: Up to 100 receipts.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/KeptReceipt"}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/shards/{shard}/heads:
    get:
      operationId: heads
      tags: [records]
      summary: Two firms' receipt for a shard's state root and newest version. `ledgerwatch list` and `export` begin with it.
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer}}
        - {name: prefix, in: query, description: The gateway's client must be allowed to read it., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/File"}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "503": {$ref: "#/components/responses/Refused"}
  /v1/shards/{shard}/page:
    post:
      operationId: page
      tags: [records]
      summary: A page of a shard's records or versions, checked against the hashes in the request. It changes nothing.
      parameters: [{name: shard, in: path, required: true, schema: {type: integer}}]
      requestBody:
        required: true
        description: An Ask, as Go's package `export` encodes it.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200": {description: The page., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Denied"}
        "404": {$ref: "#/components/responses/Absent"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/missing:
    get:
      operationId: missing
      tags: [records]
      summary: Which of the writes whose receipts this gateway has kept are not in their keys' histories, as after a restore.
      parameters:
        - {name: since, in: query, description: "From when to look, by the gateway's clock. The default is to look at every receipt that is kept.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
      responses:
        "200":
          description: What was found among up to 2,048 receipts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Missing"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Refused"}

  /v1/settled:
    get:
      operationId: settled
      tags: [records]
      summary: Waits until every result that this gateway has given is confirmed, or given up.
      description: If two answers are equal, all the results that it gave between them are confirmed. An import relies on that.
      responses:
        "200":
          description: They are.
          content:
            application/json:
              schema:
                type: object
                required: [run, receipts_given_up]
                properties:
                  run: {type: string, description: Differs with every start of every gateway.}
                  receipts_given_up: {type: integer}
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
      summary: The charter, with every amendment and move that the gateway knows.
      responses:
        "200":
          description: The file that `--charter` takes.
          content: {application/json: {schema: {type: object}}}
    post:
      operationId: amend
      tags: [union]
      summary: Adopt the signed amendments of a charter file, and spread them to the union.
      description: Only the firms' signatures count, not who sends them. Sending them again does no harm.
      requestBody:
        required: true
        description: A file of this union's charter, with no amendment still pending.
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: The gateway has them. Servers follow within seconds; `ledgerwatch charter publish` waits for that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Adopted"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "409":
          description: The firms have signed another amendment with the same number.
          content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "411": {$ref: "#/components/responses/Invalid"}
        "415": {$ref: "#/components/responses/Invalid"}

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
  /v1/discarded/{server}:
    get:
      operationId: discarded
      tags: [evidence]
      summary: The signed writes that replicas have given up, as after a fork, in any shard that a server has held.
      parameters: [{name: server, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The list.
          content: {application/json: {schema: {$ref: "#/components/schemas/Discards"}}}
        "404": {$ref: "#/components/responses/Absent"}
        "503": {$ref: "#/components/responses/Refused"}

  /healthz:
    get:
      operationId: health
      tags: [gateway]
      summary: Whether the gateway runs. Whether the union serves is in the status.
      responses:
        "200": {description: It runs., content: {text/plain: {}}}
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
    EvidenceID: {name: id, in: path, required: true, schema: {type: string}}

  headers:
    ETag:
      description: The key's revision. Revisions are per shard, and a key's only ever rise.
      required: true
      schema: {type: string, pattern: '^"[0-9]+"$'}
    Receipt:
      description: The leader's signed reply, with the signed acknowledgement of a follower of another firm, as an evidence file in base64. If its shard's seats have moved many times, it verifies only with a charter that was fetched after it.
      required: true
      schema: {type: string, format: byte}

  responses:
    Written:
      description: The write is on a majority of its shard's replicas. The ETag is the revision that it wrote.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        Ledgerwatch-Receipt: {$ref: "#/components/headers/Receipt"}
    Absent:
      description: There is no such key or file. An absent key has a receipt too.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Conflict:
      description: The condition did not hold, and nothing was changed. If the key exists, the ETag is its revision.
      headers:
        Ledgerwatch-Receipt: {$ref: "#/components/headers/Receipt"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Invalid:
      description: Sending it again will not help. The error says what will.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Denied:
      description: The charter's access rules do not let this gateway's client do that, or the `Host` is not served.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Refused:
      description: It had no effect, and may be sent again. A write is refused only if it never left the gateway.
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    RefusedOrReadAgain:
      description: It had no effect. With Retry-After it may be sent again. A write is refused only if it never left the gateway.
        Retry-After is left out only if the condition names a revision that may have been given to another value. Then read the key through this gateway, and decide anew.
      headers:
        Retry-After: {schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unknown:
      description: The write may have taken effect, or may yet. Repeat it only with a condition.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    File:
      description: An evidence file.
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    EvidenceList:
      description: The list.
      content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Evidence"}}}}

  schemas:
    Problem:
      type: object
      required: [outcome, error]
      properties:
        outcome: {type: string, enum: [absent, conflict, invalid, denied, refused, unknown]}
        error: {type: string, description: "What happened, and what to do."}

    KeptReceipt:
      type: object
      required: [revision, op, time, receipt]
      properties:
        revision: {type: integer, format: int64, description: That the write wrote.}
        op: {type: string, enum: [put, delete]}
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
        revision: {type: integer}
        op: {type: string, enum: [put, delete]}
        writer: {type: string}
        firm: {type: string}
        time: {type: string, format: date-time, description: By the writer's own clock.}
        value_sha256: {type: string}
        value_bytes: {type: integer}
        if_revision: {type: integer, description: "Its condition, if it had one. 0 is absent."}
    Discards:
      type: object
      required: [shards, writes, asked, silent, cut]
      properties:
        shards: {type: integer, description: How many were looked at.}
        writes: {type: array, description: "Those that their keys' histories lack, by shard and then oldest first.", items: {$ref: "#/components/schemas/DiscardedWrite"}}
        asked: {type: array, description: The replicas that answered., items: {type: string}}
        silent: {type: array, description: Those that did not., items: {type: string}}
        cut: {type: boolean, description: "A branch was so long that its oldest writes may be missing."}
    DiscardedWrite:
      type: object
      required: [key_base64, shard, write, given_up_by, checked, revision, since]
      properties:
        key_base64: {type: string, format: byte}
        shard: {type: integer}
        write: {$ref: "#/components/schemas/SignedWrite"}
        given_up_by: {type: string, description: The replica that says it had the write in its log.}
        checked: {type: boolean, description: "The key's history was searched, and lacks it."}
        revision: {type: integer, description: "The key's now, or 0 if it is absent."}
        since: {type: array, description: "The key's last versions on the surviving branch, which may be wrong.", items: {$ref: "#/components/schemas/SignedWrite"}}

    Adopted:
      type: object
      required: [charter_version]
      properties:
        charter_version: {type: integer, description: The number of amendments that the gateway now knows.}
    Status:
      type: object
      required: [name, union, charter_version, rules, build, firm, client, shards, serving, ailing, troubles, leaderless, needed_amendment, servers, audit_lag_s, unconfirmed_receipts, receipts_given_up, earlier_receipts_given_up, sent_bytes]
      properties:
        name: {type: string, description: The union's.}
        union: {type: string, description: The hash of the founding charter.}
        rules: {type: integer, description: The version of the rules that the union goes by.}
        build: {$ref: "#/components/schemas/Build"}
        charter_version: {type: integer, description: The number of amendments.}
        firm: {type: string, description: The gateway's.}
        client: {type: string, description: The client as which the gateway speaks.}
        shards: {type: integer}
        serving: {type: integer, description: Shards that reachable servers say they lead.}
        ailing:
          type: object
          description: How many shards are in each condition. A seat is missing if its server is exposed, evicted or unreachable.
          required: [missed, empty, lost, down, leaderless, waiting, arbiter, short, moving]
          properties:
            empty: {type: integer, description: "None of its three replicas has a log, unless one that is exposed or evicted, and it is not being founded."}
            lost: {type: integer, description: "So many replicas have lost data that the shard waits for an amendment, or it has gone back behind what this gateway was told."}
            down: {type: integer, description: Two or three seats are missing.}
            leaderless: {type: integer, description: "It has had no leader for half a minute, whatever the cause."}
            waiting: {type: integer, description: "A replica has restarted, and lacks a join grant."}
            missed: {type: integer, description: "A waiver has missed a move or a copy. It answers no call, as another server may have its confirmed writes."}
            arbiter: {type: integer, description: "It confirms nothing until its arbiter, or an arbiter or holder that was lately replaced, has answered."}
            short: {type: integer, description: One seat is missing.}
            moving: {type: integer, description: A server has been invited to take a seat.}
        troubles: {type: array, items: {$ref: "#/components/schemas/Trouble"}}
        undecided: {type: array, items: {type: integer}, description: "Shards whose calls wait at this gateway, as no two holders can say whether they have kept what it was told. Left out if there are none."}
        leaderless: {type: array, items: {$ref: "#/components/schemas/Stall"}}
        needed_amendment:
          type: string
          description: >-
            Empty, unless shards are in the condition `lost`, or are `empty` while a former holder has a copy, or are `stranded`.
            Then it is what to give `ledgerwatch charter amend FILE` so that they go on from the data that is left.
          example: waive-grant 1,4,6 --accept-possible-loss
        servers:
          type: array
          description: Those that have retired and hold no seat are left out, unless they are exposed.
          items: {$ref: "#/components/schemas/Server"}
        audit_lag_s: {type: number, description: "The worst of any server, or of this gateway's receipts."}
        unconfirmed_receipts: {type: integer, description: This gateway's receipts that still await a witness.}
        receipts_given_up: {type: integer, description: Receipts of this run that were given up unconfirmed.}
        earlier_receipts_given_up: {type: integer, description: Receipts of earlier runs that this one gave up. They may have been confirmed then.}
        sent_bytes: {$ref: "#/components/schemas/Traffic"}
    Stall:
      type: object
      description: The shards that are leaderless or down for one reason.
      required: [reason, shards, explanation, remedy]
      properties:
        reason: {type: string, enum: [unreachable, lost, comparing, differ, stranded, joining, refilling, election]}
        shards: {type: array, items: {type: integer}}
        explanation: {type: string}
        remedy: {type: string}
    Trouble:
      type: object
      description: The shards that are in one condition because of one server.
      required: [condition, server, shards]
      properties:
        condition: {type: string, enum: [missed, empty, lost, down, leaderless, waiting, arbiter, short, moving]}
        server: {type: string, description: "The one that says it has lost data, has none or has no leader, that had signed for what is gone, that is missing, whose join grant or word as arbiter is awaited, or that is to take a seat."}
        shards: {type: array, items: {type: integer}}
    Server:
      type: object
      description: The state is this gateway's own finding. From `leads` on, the figures are the server's word.
      required: [name, firm, state, standing, reachable, seats, leads, waiting, recovering, audit_lag_s, served, ops_s, cpu_s, log_bytes, disk_free_bytes, disk_size_bytes, sent_bytes]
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
        waiting: {type: integer, description: Shards in which it lacks a join grant.}
        recovering: {type: integer, description: "Shards in which it has not caught up since it started, or is still fetching history. If it lost its disk, no other disk of those may go yet."}
        audit_lag_s: {type: number, description: Of the streams that it witnesses.}
        served: {type: integer, description: Operations since it started.}
        ops_s: {type: number}
        cpu_s: {type: number}
        log_bytes: {type: integer}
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
    Missing:
      type: object
      required: [since, checked, missing]
      properties:
        since: {type: string, format: date-time}
        checked: {type: integer}
        next: {type: string, description: Absent on the last page.}
        missing:
          type: array
          items:
            type: object
            required: [key, revision, op, time, unsure]
            properties:
              key: {type: string, format: byte}
              revision: {type: integer}
              op: {type: string, enum: [put, delete]}
              time: {type: string, format: date-time, description: By the gateway's clock.}
              unsure: {type: boolean, description: "The gateway may not read the key, or its history is not to be had that far back, or not in time, so it may be there."}
    Traffic:
      type: object
      required: [data, commitment, audit, ping]
      properties:
        data: {type: integer, description: "Requests, replies and replication."}
        commitment: {type: integer, description: The authenticators and clients' signatures on those.}
        audit: {type: integer, description: "Feeds, reports, challenges, answers, releases and evidence."}
        ping: {type: integer}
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
      required: [shard, incarnation, position, signed, required, steps]
      properties:
        shard: {type: integer}
        incarnation: {type: string}
        position: {type: integer}
        before: {type: array, description: The entries just before a deviation., items: {$ref: "#/components/schemas/Entry"}}
        signed: {type: string, description: What the server signed.}
        required: {type: string, description: What the rules required.}
        touched: {$ref: "#/components/schemas/Damage"}
        steps: {type: array, description: What to do about it. Commands are in backquotes., items: {type: string}}
    Entry:
      type: object
      required: [position, input, text]
      properties:
        position: {type: integer}
        input: {type: boolean}
        text: {type: string}
    Damage:
      type: object
      description: The least that was touched, as a proof holds only one deviation.
      required: [touches, clients, whole_shard]
      properties:
        touches: {type: array, nullable: true, items: {$ref: "#/components/schemas/Touch"}}
        clients: {type: array, nullable: true, items: {type: string}}
        whole_shard: {type: boolean, description: Any key of the shard may be affected.}
    Touch:
      type: object
      required: [key_base64, client, firm, op, place]
      properties:
        key_base64: {type: string, format: byte}
        client: {type: string}
        firm: {type: string}
        op: {type: string, enum: [get, put, delete]}
        place: {type: string, enum: [signed, required, cause, later]}
