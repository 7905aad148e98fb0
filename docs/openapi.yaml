openapi: 3.1.0
info:
  title: Millrace
  version: "1"
  description: >-
    Any node answers any request. Times are epoch milliseconds. Replies may gain fields, and streams may gain kinds of
    line. On a node with tokens, an operation needs any one of its x-roles, or admin. http.md is the full reference.
servers:
  - url: http://localhost:7400
  - url: https://localhost:7400
security: [{token: []}, {}]

paths:
  /v1/sql:
    post:
      operationId: sql
      summary: Run statements, all or none. Those that change something need the role define
      x-roles: [read, define]
      parameters:
        - $ref: "#/components/parameters/ProducerId"
        - $ref: "#/components/parameters/ProducerSeq"
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses:
        "200":
          description: One entry for each statement
          content: {application/json: {schema: {$ref: "#/components/schemas/SqlReply"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}:
    get:
      operationId: describeStream
      summary: Describe a stream
      x-roles: [read, ingest, define]
      parameters: [$ref: "#/components/parameters/Stream"]
      responses:
        "200":
          description: Its columns
          content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/holds:
    get:
      operationId: listHolds
      summary: The latest times at which a stream's watermark waited for rows that the cluster held up
      x-roles: [read, ingest, define]
      parameters: [$ref: "#/components/parameters/Stream"]
      responses:
        "200":
          description: Its holds, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [holds]
                properties:
                  holds:
                    type: array
                    items: {type: object, properties: {from: {type: integer, format: int64}, until: {type: integer, format: int64}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/records:
    post:
      operationId: ingest
      summary: Append records, whole or not at all
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Stream"
        - $ref: "#/components/parameters/ProducerId"
        - $ref: "#/components/parameters/ProducerSeq"
        - $ref: "#/components/parameters/ProducerAfter"
        - $ref: "#/components/parameters/ProducerStriped"
        - $ref: "#/components/parameters/Prefer"
        - $ref: "#/components/parameters/Witness"
        - {name: Cluster-Id, in: header, description: From the reply to an earlier request with a witness. Another cluster passes over the witness, schema: {type: string}}
        - {name: Request-Age, in: header, description: For how many milliseconds the rows have waited at their writer, schema: {type: integer, minimum: 0}}
        - name: Sent-Through
          in: header
          description: >-
            Epoch milliseconds, or `end`. All of this source's rows with earlier stamps are acknowledged once this request is, and the watermark
            waits for it. It needs Producer-Id. With an empty body it needs neither Producer-Seq nor Content-Type
          schema: {type: string}
        - {name: source, in: query, description: Moves this source's position with the records, schema: {type: string}}
        - {name: from, in: query, description: Where the source must be, schema: {type: string}}
        - {name: to, in: query, description: Its new position, schema: {type: string}}
      requestBody:
        required: true
        content: {application/x-ndjson: {}, text/csv: {}, application/x-millrace-rows: {}}
      responses:
        "200":
          description: The records are saved
          headers:
            Backlog-Ms: {description: How long new work would take on this node, schema: {type: integer}}
            Next-Node: {description: "Where this producer's next request should go, as host:port. A client that goes there says so with Follows-Next-Node: true", schema: {type: string}}
            Second-Node: {description: "For such a client, when it changes: where the producer should send what it races, and go if its requests become far larger", schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Ack"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: readLog
      summary: Read records back
      x-roles: [read]
      parameters:
        - $ref: "#/components/parameters/Stream"
        - $ref: "#/components/parameters/From"
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: A line for each record, with its columns, _offset and accepted_at
          content: {application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/rows:
    post:
      operationId: changeTable
      summary: Replace rows by key, or delete those whose _deleted is true, whole or not at all
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/ProducerId"
        - $ref: "#/components/parameters/ProducerSeq"
        - $ref: "#/components/parameters/ProducerAfter"
        - $ref: "#/components/parameters/Prefer"
      requestBody:
        required: true
        content: {application/x-ndjson: {}, text/csv: {}, application/x-millrace-rows: {}}
      responses:
        "200":
          description: The changes are saved, and the records accepted later see them
          content: {application/json: {schema: {$ref: "#/components/schemas/Ack"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: readTable
      summary: Read a table as it is now
      x-roles: [read]
      parameters: [$ref: "#/components/parameters/Table"]
      responses:
        "200":
          description: A line for each row
          content: {application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/sources/{source}:
    get:
      operationId: position
      summary: Say how far a source has been read into a stream
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Stream"
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The position, which is empty at first
          content: {application/json: {schema: {type: object, properties: {position: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/next-source:
    get:
      operationId: nextSource
      summary: Name the next source that has a position in a stream
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Stream"
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200":
          description: The least name after that one, or empty if there is none
          content: {application/json: {schema: {type: object, properties: {source: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/losses:
    post:
      operationId: reportLoss
      summary: Tell subscribers that a source has lost rows before it sent them
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Stream"
        - {name: since, in: query, required: true, description: The rows would have been sent after this time, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The loss is in the log
          content: {application/json: {schema: {type: object, required: [accepted_at], properties: {accepted_at: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/rejected:
    post:
      operationId: createRejected
      summary: Create the stream for this one's rejected rows, unless it exists
      x-roles: [ingest]
      parameters:
        - $ref: "#/components/parameters/Stream"
      responses:
        "200":
          description: That stream
          content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v2/write:
    post:
      operationId: writeLines
      summary: Append points in line protocol, as to InfluxDB 2
      x-roles: [ingest]
      parameters:
        - {name: precision, in: query, schema: {enum: [ns, n, us, u, ms, s, m, h], default: ns}}
        - $ref: "#/components/parameters/ProducerId"
        - $ref: "#/components/parameters/ProducerSeq"
      requestBody: {required: true, content: {text/plain: {}}}
      responses:
        "204":
          description: Every point is saved, in its stream or as a rejected row
          headers:
            Rejected-Rows: {description: How many were rejected if any, schema: {type: integer}}
            Late-Rows: {description: How many of the added rows were late if any, schema: {type: integer}}
        default: {$ref: "#/components/responses/Error"}

  /write:
    post:
      operationId: writeLinesV1
      summary: Append points in line protocol, as to InfluxDB 1
      x-roles: [ingest]
      parameters:
        - {name: precision, in: query, schema: {enum: [ns, n, us, u, ms, s, m, h], default: ns}}
        - $ref: "#/components/parameters/ProducerId"
        - $ref: "#/components/parameters/ProducerSeq"
      requestBody: {required: true, content: {text/plain: {}}}
      responses:
        "204":
          description: Every point is saved, in its stream or as a rejected row
          headers:
            Rejected-Rows: {description: How many were rejected if any, schema: {type: integer}}
            Late-Rows: {description: How many of the added rows were late if any, schema: {type: integer}}
        default: {$ref: "#/components/responses/Error"}

  /ping:
    get:
      operationId: ping
      summary: Answer the check that InfluxDB's clients make
      security: []
      responses:
        "204": {description: The node is alive}
        default: {$ref: "#/components/responses/Error"}

  /v1/subscribe:
    post:
      operationId: subscribe
      summary: Follow queries
      x-roles: [read]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Subscription"}}}
      responses:
        "200":
          description: Lines without end
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/ResultLine"}}, application/x-millrace-results: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/queries/{query}/kept:
    get:
      operationId: keptResults
      summary: Say where a query's kept results begin
      x-roles: [read]
      parameters:
        - {name: query, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: A cursor for a subscription, which is 0 if nothing has expired or been purged
          content: {application/json: {schema: {type: object, properties: {after: {type: integer, format: int64}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/alarms:
    get:
      operationId: raisedAlarms
      summary: List what is raised now
      x-roles: [read]
      parameters:
        - {name: query, in: query, description: Only these alarms, schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: Lines with query, as_of and raised
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/ResultLine"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: status
      summary: Report on the cluster, as its leader sees it
      x-roles: [read]
      responses:
        "200":
          description: The cluster
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/overview:
    get:
      operationId: overview
      summary: Give the cluster's rates, result delays, and hottest and slowest queries
      description: |
        Under `cluster`: `leader`, `time`, `ready`, `streams`, `queries` and `problems` as in the status; `tick_age_ms`; `behind_ms` of the
        slowest founding shard; `query_version`, which changes with any definition; `alarms` and the `newest_alarm`'s start; `delays`, as
        `counts` by `bounds_ms` since the last overview; `nodes`, with their state, backlog and rates; `backfills`, as in the status; and the ten `hottest` and `slowest` queries.
        Rates come with the second answer, and rankings after about 4 s. The leader makes at most one a second, and counting stops 10 s after the last.
      x-roles: [read]
      responses:
        "200": {description: '{"node", "user", "roles", "cluster"}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /:
    get:
      operationId: console
      summary: Give the web console
      security: []
      responses:
        "200": {description: Its page, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}

  /console/{file}:
    get:
      operationId: consoleFile
      summary: Give one of the console's scripts, styles or icons
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The file}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: metrics
      summary: Give this node's figures to Prometheus
      x-roles: [read]
      responses:
        "200": {description: Prometheus's text format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/slowest:
    get:
      operationId: slowest
      summary: Give this node's slowest work of each kind in each of the last 180 seconds, with its hops
      x-roles: [read]
      responses:
        "200": {description: '{"trails": [{"second", "kind", "ms", "hops": [{"name", "ms", "peer"}]}]}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/home:
    get:
      operationId: firstHome
      summary: Name the node at which a new producer or subscriber had best begin
      x-roles: [read, ingest]
      parameters:
        - {name: subscriber, in: query, description: "Asks for a subscriber. Give 0, and then ask each node that is named with one more, until one names itself", schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: '{"node": "host:port"}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/health:
    get:
      operationId: health
      summary: Show that this node is alive
      security: []
      responses:
        "200": {description: '{"alive": true}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/ready:
    get:
      operationId: ready
      summary: Show that this node has warmed up, has caught up and holds all its copies. Otherwise it is 503
      security: []
      responses:
        "200": {description: '{"ready": true}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{address}/drain:
    post:
      operationId: drainNode
      summary: Move a node's copies, shards and vote to others
      x-roles: [admin]
      parameters: [$ref: "#/components/parameters/Address"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{address}/lost:
    post:
      operationId: declareNodeLost
      summary: Stop waiting for a node whose data is gone
      x-roles: [admin]
      parameters: [$ref: "#/components/parameters/Address", $ref: "#/components/parameters/SentAt"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{address}/activate:
    post:
      operationId: activateNode
      summary: Take a node back into use
      x-roles: [admin]
      parameters: [$ref: "#/components/parameters/Address"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}

  /v1/init:
    post:
      operationId: init
      summary: Found a new cluster of nodes that wait with empty folders
      description: A cluster that exists answers 409 `cluster_exists`. Until every node in `--join` runs, the answer is a retryable 503.
      x-roles: [admin]
      responses:
        "200": {description: '{"founded": true}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/backup:
    post:
      operationId: backup
      summary: Give a piece of a backup
      description: Only for `millrace backup` of the same release. The bytes may change with any release.
      x-roles: [admin]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: The step's reply, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/restore:
    post:
      operationId: restore
      summary: Put a piece of a backup on an empty node
      description: Only for `millrace init --restore-from` of the same release. The bytes may change with any release.
      x-roles: [admin]
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: The step's reply, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/accept-loss:
    post:
      operationId: acceptLoss
      summary: Go on without data of which every copy is gone
      x-roles: [admin]
      parameters: [$ref: "#/components/parameters/SentAt"]
      responses:
        "200": {description: '{"accepted": true}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade:
    get:
      operationId: upgradeStatus
      summary: Show the cluster's level, and each member's release and highest level
      x-roles: [read]
      responses:
        "200": {description: '{"level": 7, "nodes": [{"address": "a:7400", "release": "0.4.0", "level": 7}], "outdated": [{"name": "dark", "reason": "why it should be created again"}]}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Begin the new level, if every member has it
      x-roles: [admin]
      responses:
        "200": {description: As from GET /v1/upgrade, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens, without their secrets
      x-roles: [admin]
      responses:
        "200":
          description: Oldest first
          content:
            application/json:
              schema: {type: object, properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Create a token
      x-roles: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, roles]
              additionalProperties: false
              properties:
                name: {type: string}
                user: {type: string, description: Its name by default}
                roles: {$ref: "#/components/schemas/Roles"}
                sha256: {type: string, description: The hash of a secret that the client has made}
      responses:
        "200":
          description: It holds the secret, unless sha256 was given
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens/{name}/revoke:
    post:
      operationId: revokeToken
      summary: Revoke a token, and end its subscriptions
      x-roles: [admin]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: '{"name", "revoked": true}', content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/audit:
    get:
      operationId: audit
      summary: Read a page of the audit record
      x-roles: [admin]
      parameters: [$ref: "#/components/parameters/From"]
      responses:
        "200":
          description: It is empty only at the end
          content:
            application/json:
              schema:
                type: object
                properties: {entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Stream: {name: stream, in: path, required: true, schema: {type: string}}
    Table: {name: table, in: path, required: true, schema: {type: string}}
    Address: {name: address, in: path, required: true, description: "host:port", schema: {type: string}}
    From: {name: from, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
    ProducerId:
      {name: Producer-Id, in: header, description: With Producer-Seq it makes a retry safe, schema: {type: string}}
    Witness:
      name: Witness
      in: header
      description: The highest accepted_at that this writer has been given. If the log never had it, subscribers are told, and the reply has the header Lost-Since
      schema: {type: integer, format: int64, minimum: 0}
    ProducerSeq: {name: Producer-Seq, in: header, schema: {type: integer, format: int64, minimum: 0}}
    SentAt:
      name: Sent-At
      in: header
      description: When this try was sent. If that is over 2 s from the node's clock, the answer is a retryable 503 whose `Node-Time` header has that clock
      schema: {type: integer, format: int64, minimum: 0}
    Prefer:
      name: Prefer
      in: header
      description: With `wait=1` or more, a busy node keeps the request in line for up to a second before it answers 429
      schema: {type: string}
    ProducerAfter:
      name: Producer-After
      in: header
      description: A lower Producer-Seq of this producer. The request enters the log only after that one, or else gets a retryable 409 `out_of_order`
      schema: {type: integer, format: int64, minimum: 0}
    ProducerStriped:
      name: Producer-Striped
      in: header
      description: With `true`, a request of 64 KiB or more does not wait at this node for the one that it follows. The leader waits 250 ms for that one instead
      schema: {type: boolean}

  responses:
    Error:
      description: After any 4xx, nothing was applied
      content:
        application/json: {schema: {type: object, properties: {error: {$ref: "#/components/schemas/Error"}}}}
    Standing:
      description: The node's new standing
      content:
        application/json: {schema: {type: object, properties: {address: {type: string}, standing: {type: string}}}}

  schemas:
    Time: {type: integer, format: int64, description: Epoch milliseconds}
    Texts: {type: array, items: {type: string}}
    Objects: {type: array, items: {type: object}}
    Roles: {type: array, items: {enum: [read, ingest, define, admin]}}
    Error:
      type: object
      required: [code, message, retryable, retry_after_ms]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean}
        retry_after_ms: {type: integer}
    Ack:
      type: object
      required: [accepted, accepted_at, first_offset, duplicate]
      properties:
        accepted: {type: integer}
        accepted_at: {$ref: "#/components/schemas/Time"}
        first_offset: {type: integer, format: int64}
        duplicate: {type: boolean}
        late: {type: integer, description: Only for a stream with a watermark}
    SqlReply:
      type: object
      properties:
        results:
          type: array
          items:
            type: object
            description: A definition has a name. A statement that asks has columns, types and rows
            properties:
              name: {type: string}
              starts_at: {$ref: "#/components/schemas/Time"}
              ends_at: {$ref: "#/components/schemas/Time"}
              notice: {type: string}
              dropped_queries: {$ref: "#/components/schemas/Texts"}
              kind: {enum: [table]}
              columns: {$ref: "#/components/schemas/Texts"}
              types: {$ref: "#/components/schemas/Texts"}
              rows: {type: array, items: {type: array}}
    Stream:
      type: object
      properties:
        name: {type: string}
        columns: {type: array, items: {type: object, properties: {name: {type: string}, type: {type: string}, quoted: {type: boolean}}}}
        added_columns:
          description: Those that ALTER TABLE has added, which follow the others
          type: array
          items: {type: object, properties: {name: {type: string}, type: {type: string}, quoted: {type: boolean}}}
        created_at: {$ref: "#/components/schemas/Time"}
        unknown_fields: {enum: [reject, ignore]}
        priority: {enum: [low, normal, high]}
        key: {$ref: "#/components/schemas/Texts"}
        watermark:
          type: object
          properties: {column: {type: string}, follows_data: {type: boolean}, delay_ms: {type: integer, format: int64}, max_ahead_ms: {type: integer, format: int64}, max_jump_ms: {type: integer, format: int64}}
        retention_ms: {type: integer, format: int64}
    Subscription:
      type: object
      required: [queries]
      properties:
        queries:
          type: array
          items:
            type: object
            required: [name]
            properties:
              name: {type: string}
              after:
                type: [integer, "null"]
                description: The last window_end or progress handled. 0 is the query's start, and none is now
              notices_after:
                type: [integer, "null"]
                description: The last at or notice_progress handled. With none, late notices begin where after closed
              life: {type: [integer, "null"], description: The name's last entry in lives}
              witness: {type: [integer, "null"], description: The last witness of a progress line}
              raised: {type: boolean, description: Begin with what an alarm has raised}
              ended: {type: boolean, description: "If the name is unknown, await its next query"}
    ResultLine:
      type: object
      description: A window, a loss, a notice, progress, what is raised, a query's end, or an error
      properties:
        query: {type: string}
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        partial: {type: boolean}
        gap: {type: boolean}
        rows: {$ref: "#/components/schemas/Objects"}
        progress: {$ref: "#/components/schemas/Time"}
        log_progress: {$ref: "#/components/schemas/Time"}
        after: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}}
        notice_progress: {$ref: "#/components/schemas/Time"}
        notices_after: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}}
        lives: {type: object, additionalProperties: {$ref: "#/components/schemas/Time"}}
        witness: {$ref: "#/components/schemas/Time"}
        short:
          type: object
          description: The windows that overlap this span may lack rows
          properties:
            cause: {type: string, enum: [late, delayed, lost, rejected]}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
            count: {type: integer, format: int64, description: Of late rows}
            onward: {type: boolean, description: "The query rests on a pattern, a session or a key's previous reading, so later windows may differ too"}
        at: {$ref: "#/components/schemas/Time"}
        stream: {type: string}
        queries: {$ref: "#/components/schemas/Texts"}
        as_of: {$ref: "#/components/schemas/Time"}
        raised: {$ref: "#/components/schemas/Objects"}
        held_back: {type: integer, description: How many keys a gap leaves in doubt}
        lost:
          type: object
          properties:
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
        ends_at: {$ref: "#/components/schemas/Time"}
        error: {$ref: "#/components/schemas/Error"}
    Status:
      type: object
      properties:
        node: {type: string, description: The node that answered}
        leader: {type: string}
        ready: {type: boolean, description: "Every active node is up and has caught up, no data is short of copies, and no stream's results are losing ground"}
        time: {$ref: "#/components/schemas/Time"}
        streams: {type: integer}
        queries: {type: integer}
        nodes:
          type: array
          items: {type: object}
          description: "For each: `address`, `rack`, `state`, `roles`, `backlog_ms`, `copies_short`, `records_entered`, `requests_refused`, `messages_sent`, `cpu_ms`, `peers`, `steps`, `memory` and `disk`. `steps`: for each `step` since the node started: the work that `ran_here`, was `routed_on`, or `ran_for_others`. `memory`: for each `use` of the memory account: `used_bytes` and `limit_bytes`. `disk`: `free_bytes`, the `reserve_bytes`, and for each of its `uses` the `used_bytes`"
        shards:
          type: array
          items: {type: object}
          description: "For each `shard`: its `replicas` and `lag_ms`"
        heavy_queries:
          type: array
          items: {type: object}
          description: "For each `query` in a fork, once for each slice: its `shard`, whether it is `moving` back or being replaced, its `cost` and its `lag_ms`"
        stopped_queries:
          type: array
          items: {type: object}
          description: "For each `query` that has stopped: `stopped_at`, the `reason`, and `ended_at` once it has been dropped or started again. It is listed until its results expire"
        arithmetic_faults:
          type: array
          items: {type: object}
          description: "For each `query` that had any: the `count` of overflows and divisions by zero, which gave NULL"
        backfills:
          type: array
          items: {type: object}
          description: "For each `query` whose backfill has yet to reach the present: its `shard` and `starts_at`, the time `through` which it has read, and the `percent` of the way that this is"
        left_out:
          type: object
          description: "Those four lists have at most 100 entries each. Under each one's name, how many more there are"
        backups:
          type: array
          items: {type: object}
          description: "For each run of the backup command that the leader remembers: whether it is a `standby`, the time `as_of` which its archive is whole, and the `silent_ms` since it was last heard from"
        rejected_rows:
          type: array
          items: {type: object}
          description: "For each `stream` of rejected rows, up to the 100 that have the most: the `count` that it has taken"
        problems: {$ref: "#/components/schemas/Texts"}
    Token:
      type: object
      required: [name, user, roles]
      properties:
        name: {type: string}
        user: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        token: {type: string, description: The secret. It is given once}
        created_at: {$ref: "#/components/schemas/Time"}
        revoked_at: {$ref: "#/components/schemas/Time"}
    AuditEntry:
      type: object
      required: [number, time, user, token, action, subjects]
      properties:
        number: {type: integer, format: int64}
        time: {$ref: "#/components/schemas/Time"}
        user: {type: string}
        token: {type: string}
        action: {type: string}
        subjects: {$ref: "#/components/schemas/Texts"}
