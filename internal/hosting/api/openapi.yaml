openapi: 3.1.0
info:
  title: epochrelay
  version: "1"
  description: >-
    The control room's API. It is on no switching path. Things are named as in the grid file.
    Every order can be repeated safely. A body is at most 4096 bytes, and a path with its query 2048.
    An unknown key or parameter is refused.
security: [{token: [read]}]

paths:
  /:
    get:
      operationId: console
      summary: The live console
      security: []
      responses:
        "200": {description: A page with no outside assets, content: {text/html: {}}}
  /openapi.yaml:
    get:
      operationId: description
      summary: This description
      security: []
      responses:
        "200": {description: OpenAPI, content: {application/yaml: {}}}
  /alerts.yaml:
    get:
      operationId: alertRules
      summary: Alert rules for Prometheus
      security: []
      responses:
        "200": {description: A rule file, content: {application/yaml: {}}}
  /healthz:
    get:
      operationId: alive
      summary: Whether the process answers
      security: []
      responses:
        "200": {$ref: "#/components/responses/Word"}
  /readyz:
    get:
      operationId: ready
      summary: Whether it hears the leader of at least one zone
      security: []
      responses:
        "200": {$ref: "#/components/responses/Word"}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200": {description: The text format, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/utility:
    get:
      operationId: readUtility
      summary: Every zone at a glance
      responses:
        "200": {description: The utility, content: {application/json: {schema: {$ref: "#/components/schemas/Utility"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/events:
    get:
      operationId: listEvents
      summary: The newest events, oldest first
      parameters:
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/notable"
        - $ref: "#/components/parameters/after"
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}}
      responses:
        "200": {description: Events, content: {application/json: {schema: {$ref: "#/components/schemas/Events"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/events/stream:
    get:
      operationId: streamEvents
      summary: Events from now on, or from `after` or Last-Event-ID
      parameters:
        - $ref: "#/components/parameters/zone"
        - $ref: "#/components/parameters/notable"
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: Server-sent events. Each one's data is an Event. One of type `gap` says that some were missed.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/zones/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readZone
      summary: A zone as its leader sees it, or last saw it
      responses:
        "200": {description: The zone, content: {application/json: {schema: {$ref: "#/components/schemas/Zone"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/study:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readStudy
      summary: The feeder's layout and settings
      responses:
        "200": {$ref: "#/components/responses/Drawing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/faults:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: solveFaults
      summary: Each pair's times for the present groups, with sites at their caps
      responses:
        "200": {$ref: "#/components/responses/Drawing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/hold:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: holdZone
      summary: Keep every relay of the feeder on its default
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseZone
      summary: Release the feeder. Holds on its relays and sites stay
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/drills/{drill}:
    parameters:
      - $ref: "#/components/parameters/name"
      - {name: drill, in: path, required: true, schema: {type: string}, description: One of the utility's `drills`}
    post:
      operationId: startDrill
      summary: Upset the simulated grid of a training cluster
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Word"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/relays/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readRelay
      summary: A relay as its leader last heard it
      responses:
        "200": {description: The relay, content: {application/json: {schema: {$ref: "#/components/schemas/Relay"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/relays/{name}/record:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readRecord
      summary: Which group the relay was on at a time, and under which certificate
      parameters:
        - {name: at, in: query, required: true, schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: Its stay on a group, content: {application/json: {schema: {$ref: "#/components/schemas/Stay"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/relays/{name}/hold:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: holdRelay
      summary: Take a relay out of adaptive service, onto its default
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseRelay
      summary: Release a relay
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/sites/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readSite
      summary: A site's own word on its status and its limit
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/sites/{name}/status:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: reportStatus
      summary: Report a status, and wait until each of the site's zones has saved it
      description: Report a fall only after it has happened. Whatever is reported, the site must keep to `limit`.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      requestBody: {$ref: "#/components/requestBodies/Status"}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/sites/{name}/permit:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: askPermit
      summary: Report a status, and wait until the site may give it
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      requestBody: {$ref: "#/components/requestBodies/Status"}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/sites/{name}/hold:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: holdSite
      summary: Take a site out of adaptive service, so that groups are assigned for its nameplate
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseSite
      summary: Release a site
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/transfers/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readTransfer
      summary: Whether a transfer is asked for (`connected`), and permitted
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: askTransfer
      summary: Ask for a transfer, and wait for its permit
      description: Its switches may move, either way, only while it is permitted.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: withdrawTransfer
      summary: Say that the switches are in their normal position, and give up the permit
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The token for operating can also read.}

  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}, description: The name in the grid file}
    wait: {name: wait, in: query, schema: {type: string, default: 5s}, description: "How long to wait for the nodes, from 1ms to 30s"}
    reason: {name: reason, in: query, schema: {type: string}, description: Free text for the log}
    zone: {name: zone, in: query, schema: {type: string}, description: Only this zone's events}
    notable: {name: notable, in: query, schema: {type: boolean}, description: "Leave out switches, pickups and sites' changes"}
    after: {name: after, in: query, schema: {type: integer}, description: Only events with a higher id}

  requestBodies:
    Status:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [connected]
            properties:
              connected: {type: boolean}
              output: {type: number, minimum: -1, maximum: 1, description: A share of nameplate; charging is negative. Needed if connected}

  responses:
    Word:
      description: Done
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string}}}}}
    Drawing:
      description: Data for the console. Its fields may change with any build.
      content: {application/json: {schema: {type: object}}}
    Standing:
      description: How the site or the transfer stands
      content: {application/json: {schema: {$ref: "#/components/schemas/Standing"}}}
    Holding:
      description: The order is certified
      content: {application/json: {schema: {$ref: "#/components/schemas/Holding"}}}
    Failure:
      description: After a 4xx nothing has changed, but for `superseded`. After a 504 the order may have taken effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}

  schemas:
    Failure:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            message: {type: string, description: For people}
            code:
              type: string
              enum: [bad_request, unauthenticated, forbidden, cross_origin, not_found, not_recorded, method_not_allowed,
                     not_governed, has_device, superseded, transfer_refused, transfer_conflict, transfer_unknown, too_large,
                     internal, not_ready, unreachable, not_saved, not_permitted, not_certified]
    Epochs:
      type: array
      items: {type: object, required: [zone, epoch], properties: {zone: {type: string}, epoch: {type: integer}}}
    Standing:
      type: object
      required: [name, node, known, connected, output, saved, epochs, limit, permitted]
      properties:
        name: {type: string}
        node: {type: string}
        known: {type: boolean, description: False until its node has been given a status since it started}
        connected: {type: boolean}
        output: {type: number}
        saved: {type: boolean, description: Each of its zones has certified the status}
        epochs: {$ref: "#/components/schemas/Epochs"}
        limit: {type: number, description: "The most that it may give, as a share of nameplate. At 0 it stays disconnected"}
        permitted: {type: boolean, description: "It is to be connected, and the limit covers its output"}
    Holding:
      type: object
      required: [held, epochs, unconfirmed]
      properties:
        held: {type: boolean}
        epochs: {$ref: "#/components/schemas/Epochs"}
        unconfirmed: {type: array, items: {type: string}, description: Held relays that have not said that they are on their defaults}
    Utility:
      type: object
      required: [name, plan, access, drills, zones]
      properties:
        name: {type: string}
        plan: {type: string, description: The plan's digest}
        access: {type: string, enum: [read, operate]}
        drills: {type: array, items: {type: string}, description: Empty but on a training cluster}
        zones: {type: array, items: {$ref: "#/components/schemas/Summary"}}
    Summary:
      type: object
      required: [name, substation, state, age_s, epoch, term, attention]
      properties:
        name: {type: string}
        substation: {type: string}
        state: {type: string, enum: [live, leaderless, unheard], description: "Unless it is live, the rest is stale"}
        age_s: {type: number, description: Time since the leader's last answer}
        epoch: {type: integer}
        term: {type: integer}
        relay_count: {type: integer}
        relays_adapted: {type: integer, description: On a group faster than their default}
        relays_silent: {type: integer}
        relays_inactive: {type: integer}
        sites_unbound: {type: integer}
        holds: {type: integer}
        agent_count: {type: integer}
        agents_ready: {type: integer}
        disks_failing: {type: integer}
        switches: {type: integer, description: Seen since the API started}
        elections: {type: integer, description: Seen since the API started}
        attention:
          type: array
          description: The gravest first
          items:
            type: object
            required: [severity, text]
            properties: {severity: {type: string, enum: [alarm, warning, note]}, text: {type: string}}
    Zone:
      allOf: [$ref: "#/components/schemas/Summary"]
      type: object
      required: [held, agents, relays, sites]
      properties:
        held: {type: boolean}
        certificate: {$ref: "#/components/schemas/Certificate"}
        agents:
          type: array
          items:
            type: object
            required: [node, health, leads]
            properties:
              node: {type: string}
              health: {type: string, enum: [ready, recovering, disk_failing, silent]}
              leads: {type: boolean}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}, description: Empty until a leader has answered}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
    Relay:
      type: object
      required: [name, node, zone, stale, group, assigned, default, epoch, lease_s, round_trip_s, silent, busy, pinned, held, fuse]
      properties:
        name: {type: string}
        node: {type: string}
        zone: {type: string}
        stale: {type: boolean, description: "It is silent or its zone is not live, so it may have left `group`"}
        group: {type: integer, description: "As it last reported: 1 is the fastest, and 0 is none"}
        assigned: {type: integer, description: What the newest epoch names}
        default: {type: integer}
        epoch: {type: integer, description: The one that it held at its last report}
        since: {type: string, format: date-time}
        lease_s: {type: number, description: The least time for which it keeps a group other than its default}
        round_trip_s: {type: number}
        silent: {type: boolean}
        busy: {type: boolean, description: Picked up or changing group}
        pinned: {type: boolean, description: "Assigned its default because it is silent, slow or held"}
        held: {type: boolean}
        fuse: {type: boolean}
    Site:
      type: object
      required: [name, node, transfer, connected, output, wish, cap, promise_s, unbound, held]
      properties:
        name: {type: string}
        node: {type: string}
        transfer: {type: boolean}
        connected: {type: boolean}
        output: {type: number, description: "What it would give if nothing held it back, as saved"}
        wish: {type: number, description: The top of the band that this needs}
        cap: {type: number, description: What the zone is prepared for}
        promise_s: {type: number}
        unbound: {type: boolean, description: "It has no promise or no status, and counts at nameplate"}
        held: {type: boolean}
        refused: {type: string, description: Why the plan refuses a transfer}
    Certificate:
      type: object
      required: [plan, epoch, term, leader, entry, groups, signatures]
      properties:
        plan: {type: string}
        epoch: {type: integer}
        term: {type: integer}
        leader: {type: integer}
        entry: {type: string, description: "The SHA-256 of the log entry, in hex"}
        groups: {type: array, items: {type: integer}}
        signatures: {type: object, additionalProperties: {type: string}, description: "Ed25519 in hex, by the agent's index"}
        pinned: {type: array, items: {type: integer}, description: In the record only}
        held: {type: array, items: {type: string}, description: In the record only}
        zone_held: {type: boolean, description: In the record only}
    Stay:
      type: object
      required: [group, since]
      properties:
        group: {type: integer}
        since: {type: string, format: date-time}
        certificate: {$ref: "#/components/schemas/Certificate"}
        held: {type: boolean, description: An operator held the relay or its zone at that time}
        doubt: {type: string, description: Why it may have been on another group}
    Events:
      type: object
      required: [events, gap, last]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        gap: {type: boolean, description: Some events since `after` are not here}
        last: {type: integer, description: The `after` with which to carry on}
    Event:
      type: object
      required: [id, at, kind, notable, zone, text]
      properties:
        id: {type: integer}
        at: {type: string, format: date-time}
        kind:
          type: string
          enum: [switched, busy, status, silent, heard, unbound, transfer, held, released, elected, stale, live, agent, refused, drill]
        notable: {type: boolean}
        zone: {type: string}
        relay: {type: string}
        site: {type: string}
        group: {type: integer}
        epoch: {type: integer}
        text: {type: string}
