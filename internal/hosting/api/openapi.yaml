openapi: 3.1.0
info:
  title: epochrelay
  version: "1"
  description: >-
    The control room's API. It is on no switching path. Things are named as in the grid file.
    Every order can be repeated safely, a hold with its `id`. A body is at most 4096 bytes (256 KiB if it lists zones), and a path with its query 2048 characters.
    An unknown or repeated key or parameter is refused. Every answer has an `Epochrelay-Ticket` header. Every order, status and permit must send
    a recent one back. It gets 409 `late` if it has none, or if that is over 2 s old and another order about the same thing has come since.
    Nothing is done then: repeat the request with the ticket of the refusal. An order that may be repeated at another API takes any unique text
    in `Epochrelay-Order`, and then has its effect once. It must then have `Epochrelay-Given` too, unless it is a hold, a mode for fire or a report.
    That says how many milliseconds after its ticket's arrival the order was first given: 0 for now, and less for a repeat.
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
  /signed-on:
    get:
      operationId: signedOn
      summary: Where the sign-on provider sends a browser back to
      security: []
      responses:
        "303": {description: "To the console, with the query as its fragment"}
  /v1/sign-on:
    get:
      operationId: offerSignOn
      summary: How a browser signs in through the provider. The answer is empty if there is none
      security: []
      responses:
        "200":
          description: The provider's page with the secrets of this attempt, or why it cannot be used
          content:
            application/json:
              schema:
                type: object
                properties:
                  start: {type: object, required: [url, state, verifier], properties: {url: {type: string}, narrower: {type: array, items: {type: string}, description: "Pages that ask for fewer scopes, to try in turn after `invalid_scope`"}, state: {type: string}, verifier: {type: string}}}
                  trouble: {type: string}
    post:
      operationId: signOn
      summary: Get a token from the provider, for a code with its verifier or for a renewal
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {code: {type: string}, verifier: {type: string}, renewal: {type: string}}}
      responses:
        "200":
          description: A token, the seconds that it lasts, the provider's own name for its owner, and perhaps a renewal
          content:
            application/json:
              schema: {type: object, required: [token, lasts_s], properties: {token: {type: string}, renewal: {type: string}, subject: {type: string}, lasts_s: {type: number}}}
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
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/recent"
        - {name: fold, in: query, schema: {type: boolean}, description: "Sum up the zones' warnings about a troubled machine's nodes in the utility's own `attention`"}
      responses:
        "200": {description: The utility, content: {application/json: {schema: {$ref: "#/components/schemas/Utility"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/machines:
    get:
      operationId: readMachines
      summary: Each machine's centre, build, last word and trouble, as this API has found them
      description: >-
        The API asks a few nodes of each machine for their build, plan and time of day every 5 to 10 s, and every second once one is missed. A
        cause is given about 10 s after the failure. `dead` can take a minute, and is `silent` until then. Let ICMP errors through to the APIs,
        or `dead` and `stopped` cannot be told from other silences. On a metered link a cause takes a minute more, or over ten minutes if the
        machine has only sites.
      responses:
        "200": {description: The machines, content: {application/json: {schema: {$ref: "#/components/schemas/Machines"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/can-stop:
    get:
      operationId: canStop
      summary: Whether some machines can be stopped together, and started again
      description: >-
        It counts only agents and APIs that reply after the request, in zones whose leaders a majority then confirms. It does not count an
        agent that is recovering, cut off, out, unable to write its disk, or unable to reach any relay that its leader hears. The loss of
        relays' and sites' nodes makes the answer no only if one of their feeders is changing its mode, or has an order that is unmet or starts
        within an hour.
      parameters:
        - {name: machine, in: query, required: true, schema: {type: array, items: {type: string}}}
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Stopping"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/begin:
    put:
      operationId: begin
      summary: Start the zones that have no log, and wait until each has a leader
      description: >-
        A zone that is known to have run before begins held. One that has a log is left as it is, unless its mode is still unknown. After a
        failure, other zones may have begun. Each zone is given a second to find its mode. With many long holds on a bad link, beginning can
        take minutes. It goes on after `not_begun`, and a repeat waits for it. In that error, `zones` has those that were begun as `finished`,
        those that lack an agent as `not_certified`, and those that a repeat may get to as `unfinished`.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: Either zones or all
              properties:
                zones: {type: array, items: {type: string}}
                all: {type: boolean}
                mode: {type: string, description: "The mode to go to, in each zone that has it. Any other stays in the one mode that its relays and switches are all in"}
                bypassed: {type: array, items: {type: string}, description: "Every relay of those zones that is bypassed, one for each at most"}
      responses:
        "200": {description: The zones, content: {application/json: {schema: {$ref: "#/components/schemas/Begun"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/abnormal:
    put:
      operationId: declareAbnormal
      summary: Declare that some feeders are switched as the plan does not foresee
      description: >-
        Each then leases nothing, declines new transfers and islands, and has the mode `partial`. It still takes, keeps and ends a fast trip as
        ordered. The answer comes once the declaration is certified, and the relays are on their defaults. To end it on a feeder, release its
        `id` at `/v1/zones/{name}/hold`. A hold on the same feeder cannot have that id.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by",
                   {name: id, in: query, required: true, schema: {type: string}, description: "Such as the number of the switching order"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [zones], properties: {zones: {type: array, items: {type: string}, minItems: 1}}}
      responses:
        "200":
          description: The declaration is certified
          content:
            application/json:
              schema:
                type: object
                required: [id, already, epochs, unconfirmed, message]
                properties:
                  id: {type: string}
                  already: {type: boolean, description: It stood already}
                  epochs: {$ref: "#/components/schemas/Epochs"}
                  unconfirmed: {type: array, items: {type: string}, description: The relays that have not said that they are on their defaults}
                  message: {type: string, description: For people}
        default: {$ref: "#/components/responses/Failure"}
  /v1/mode:
    get:
      operationId: previewMode
      summary: What an order for a mode would move in every feeder that has it, and what would stand in its way
      parameters:
        - {name: mode, in: query, required: true, schema: {type: string}}
        - {name: zone, in: query, schema: {type: array, items: {type: string}}, description: Only these}
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: orderMode
      summary: Order a mode for every feeder that has it, or those listed, and wait until every relay is on its group for it
      description: >-
        It succeeds only if every zone has finished. Otherwise the error lists each zone's outcome, and an order that was certified stands. A
        feeder is `finished` once its log has closed the change, and every relay that is not bypassed has been read on its group since the
        order. A silent relay therefore gives `not_finished`, though the order still acts. Each outcome is as of the answer, so a later order
        makes it `superseded` even if it had finished. Holds are listed. They stop only a move that would restore reclosing: the feeder then logs
        the order, is `unfinished`, and follows once it is released. A feeder that serves a tie or an island refuses it.
      security: [{token: [operate]}]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/reason"
        - $ref: "#/components/parameters/by"
        - $ref: "#/components/parameters/despite_holds"
        - {name: logged, in: query, schema: {type: boolean}, description: "Wait only for the feeders' logs. One whose relays have yet to move is then `unfinished`, with an `epoch`"}
      requestBody: {$ref: "#/components/requestBodies/Mode"}
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Ordering"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/preview:
    post:
      operationId: previewOrder
      summary: What an order would move, and what would stand in its way. It takes a list of any length, and changes nothing
      parameters: [$ref: "#/components/parameters/wait"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [mode]
              properties:
                mode: {type: string}
                zones: {type: array, items: {type: string}, minItems: 1, description: "Leave it out for every feeder that has the mode; null is refused"}
                at: {type: string, format: date-time, description: "When it starts, with a time zone. Without it, at once"}
                until: {type: string, format: date-time, description: "When it ends, with a time zone. Without it, only when it is cancelled"}
                for_rollout: {type: boolean, description: "Makes a standing order for normal a waiver, which outranks all others until the change of plan is over. It needs zones, and takes no times"}
                id: {type: string, description: "Makes it the preview of a standing order. at and until need it"}
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/list:
    post:
      operationId: readList
      summary: The names in a pasted list of feeders, once each. They are not looked up, and nothing changes
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text]
              properties:
                text: {type: string, description: "What a file for `ctl mode --list` may hold, or one line of names with commas between"}
      responses:
        "200": {description: The names, content: {application/json: {schema: {type: object, required: [zones], properties: {zones: {type: array, items: {type: string}}}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/orders:
    get:
      operationId: listOrders
      summary: The orders that stand, and where each is unmet
      parameters: [{name: unmet, in: query, schema: {type: boolean}, description: Only those that are unmet or overdue somewhere}, $ref: "#/components/parameters/wait"]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/StandingOrders"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/orders/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$"}, description: The order's id}]
    put:
      operationId: giveOrder
      summary: Give an order for a mode that stands until it is cancelled or its time is up
      description: >-
        It succeeds only if every feeder has finished, or has logged an order that starts later. Otherwise the error lists each one's outcome,
        and the order stands all the same. It does not wait for a feeder that has no leader, or that serves a switch. A repeat changes nothing.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/despite_holds"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [mode]
              properties:
                mode: {type: string}
                zones: {type: array, items: {type: string}, minItems: 1, description: "Leave it out for every feeder that has the mode; null is refused"}
                at: {type: string, format: date-time, description: "When it starts, with a time zone. Without it, at once"}
                until: {type: string, format: date-time, description: "When it ends, with a time zone. Without it, only when it is cancelled"}
                for_rollout: {type: boolean, description: "Makes a standing order for normal a waiver, which outranks all others until the change of plan is over. It needs zones, and takes no times"}
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Ordering"}}}}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: cancelOrder
      summary: End a standing order, and wait until each of its feeders has the mode that is left to it
      description: >-
        A held feeder logs the cancelling too, but restores no reclosing until it is released. It is `unfinished`, and its `why` names the holds.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/anyones",
                   $ref: "#/components/parameters/despite_holds",
                   {name: given_at, in: query, schema: {type: string, format: date-time}, description: "Picks one of several orders that have the id, by its `given_at`"}]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Ordering"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/search:
    get:
      operationId: search
      summary: The first 50 zones, relays, sites, transfers and islands with some text in their names
      parameters: [{name: q, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Found"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rollout:
    get:
      operationId: getRollout
      summary: How far a change of plan had got when the API's folder was last copied
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rollout/next:
    get:
      operationId: checkNextStep
      summary: What the next step of a change of plan waits for, by the check that its command makes. It takes some seconds
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/NextStep"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/history:
    get:
      operationId: readHistory
      summary: Each feeder's periods between two times, from the agents' signed records. It is sent as it is read
      description: >-
        The API keeps no history itself. It asks each of a zone's agents, and adds up what their records and copies vouch for. So the answer is
        the same from any API, and with an agent or a centre lost, except for the last 2 s that were not yet copied. A cancelling is named if
        it came by the end of the UTC day after `to`. A change of mode names the relays that are not yet on their groups once it has stood
        still for a second.
      parameters: &history
        - $ref: "#/components/parameters/zone"
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: to, in: query, schema: {type: string, format: date-time}, description: "Now, if it is left out or has yet to come"}
      responses:
        "200": {description: The periods, content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/history.csv:
    get:
      operationId: exportHistory
      summary: The same, with a row for each period
      description: >-
        The columns are `feeder`, `from`, `to`, `seconds`, `ordered`, `achieved`, `order`, `by`, `reason`, `cancelled_by`, `relays`,
        `exceptions` and `doubt`. Several orders or exceptions share a cell, with a vertical bar between them. Text that a spreadsheet would
        run as a formula gets an apostrophe before it.
      parameters: *history
      responses:
        "200": {description: A table, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/totals.csv:
    post:
      operationId: exportTotals
      summary: The periods and the totals in fast trip of a list of feeders, as one table. Nothing changes
      description: >-
        Each feeder has a row `period` for each time in which it had a fast trip, was ordered one, or is not vouched for. Its row `total` then has
        `fast_trip_s` with no exception, `short_s` in which it was known to have less than that order, and `unknown_s`. The last row is the
        `grand total`. With no body, the table has every feeder.
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: to, in: query, schema: {type: string, format: date-time}}
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [zones], properties: {zones: {type: array, items: {type: string}, minItems: 1}}}
      responses:
        "200": {description: A table, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/actions:
    get:
      operationId: readActions
      summary: Who ordered, cancelled, held, declared, released, bypassed or switched what, from the agents' signed records
      description: >-
        It has the orders that a feeder took, and every request or withdrawal that reached a switch's node, even if it was then declined. It has
        no `begin`, pass or site's status. Times are by the clock of the API that took the order, and only those of switches have parts of a second.
        A span that ends now is read 1.5 s later, once the leaders have written it. A long reading sends `100 Continue` every 10 s.
      parameters: &actions
        - $ref: "#/components/parameters/zone"
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: to, in: query, schema: {type: string, format: date-time}, description: "Now, if it is left out or has yet to come"}
        - {name: person, in: query, schema: {type: string}, description: "Only what was done in this name, in any case. `user:ada` leaves out a shared token's `ada`"}
      responses:
        "200": {description: "The actions, oldest first", content: {application/json: {schema: {$ref: "#/components/schemas/Actions"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/actions.csv:
    get:
      operationId: exportActions
      summary: The same, with a row for each feeder of an action or of a doubt
      parameters: *actions
      responses:
        "200": {description: A table, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/unprotected:
    get:
      operationId: readUnprotected
      summary: The lines that are under an order for a day of fire risk, and are not known to be in fast trip
      parameters: &unprotected
        - {name: id, in: query, schema: {type: string}, description: "Only the feeders of this standing order. It is `not_found` unless that has started"}
        - $ref: "#/components/parameters/recent"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The feeders, with the most such line first
          content:
            application/json:
              schema:
                type: object
                required: [ordered, unknown, km, zones]
                properties:
                  ordered: {type: integer, description: How many feeders are under such an order}
                  unknown: {type: array, items: {type: string}, description: "Other feeders that are not heard, or have lost their log and not found their mode, and so may be under one"}
                  bypassed: {type: array, items: {type: string}, description: "Relays of the ordered feeders that are declared out. Their lines count with the next relay towards the source"}
                  no_fast_trip: {type: array, items: {type: string}, description: "Other feeders, with fire risk and no fast trip. An order with no id leaves them out"}
                  km: {type: number}
                  zones: {type: array, items: {$ref: "#/components/schemas/Unprotected"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/unprotected.csv:
    get:
      operationId: exportUnprotected
      summary: The same, with a row for each section
      parameters: *unprotected
      responses:
        "200": {description: A table, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/ties:
    get:
      operationId: readTies
      summary: The hand-operated ties whose nodes wait to be told their positions
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200":
          description: The ties
          content:
            application/json:
              schema:
                type: object
                required: [awaited, unheard]
                properties:
                  awaited:
                    type: array
                    items:
                      type: object
                      required: [name, feeders]
                      properties:
                        name: {type: string, description: That of its transfer}
                        feeders: {type: array, items: {type: string}}
                        last: {type: string, enum: [home, open, away], description: "The position that its feeders' logs have, if any"}
                  unheard: {type: array, items: {type: string}, description: The transfers whose nodes do not answer}
        default: {$ref: "#/components/responses/Failure"}
  /v1/events.csv:
    get:
      operationId: exportEvents
      summary: The events around a time, oldest first. A first row of the kind `gap` says that some may be missing
      description: >-
        There is a gap if some of the span's events are no longer kept, or if a zone or one of its relays was not heard then.
      parameters:
        - $ref: "#/components/parameters/zone"
        - {name: around, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: span, in: query, schema: {type: string, default: 1m}, description: How far to each side}
      responses:
        "200": {description: A table, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/events:
    get:
      operationId: listEvents
      summary: The newest events, oldest first
      description: >-
        The API learns of events by asking each leader every 0.3 s. It keeps 20,000 events, 2,000 notable ones and 300 of each zone, all in
        memory. Each API numbers its own. Only the API that took an order for a switch has the event that says who gave it.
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
      description: >-
        The zone is `live` only if its leader has shown, after the request began, that a majority still follows it. A reading stops waiting for
        a zone whose leader has not answered for 1.5 s.
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/recent"]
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
      description: Its name is Now, or starts with Assumed if some relay is not known to be on its group. Outside normal it is refused with mode_refused.
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {$ref: "#/components/responses/Drawing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/hold:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: holdZone
      summary: Keep every relay of the feeder on its default
      description: >-
        The answer comes once the hold is certified, the held relays are on their defaults, and no switch can close. The hold outlives leaders
        and APIs, and no earlier order that arrives late can undo it. If the wait runs out for a hold with no `id`, `error.hold_list` has the
        id to repeat it with.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/id"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseZone
      summary: Release one hold on the feeder, or by its id a declaration that it is abnormal. Holds on its relays and sites stay
      description: >-
        Prefer to give the `id`. Without it, a late repeat could lift a newer hold.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by",
                   $ref: "#/components/parameters/id", $ref: "#/components/parameters/anyones"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/gateways:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: askGateways
      summary: What the nodes of its relays say for themselves, with or without a leader. It waits until all have answered
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Gateways"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/mode:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: previewModeInZone
      summary: What an order for a mode would move in the feeder, and what would stand in its way
      parameters: [{name: mode, in: query, required: true, schema: {type: string}}, $ref: "#/components/parameters/wait"]
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: orderModeInZone
      summary: Order a mode for the feeder, and wait until every relay is on its group for it
      description: It succeeds only if every zone has finished. Otherwise the error lists each zone's outcome, and an order that was certified stands.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/despite_holds"]
      requestBody: {$ref: "#/components/requestBodies/Mode"}
      responses:
        "200": {description: The answer, content: {application/json: {schema: {$ref: "#/components/schemas/Ordering"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/zones/{name}/drills/{drill}:
    parameters:
      - $ref: "#/components/parameters/name"
      - {name: drill, in: path, required: true, schema: {type: string}, description: One of the utility's `drills`}
    post:
      operationId: startDrill
      summary: Upset the simulated grid of a training cluster
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      responses:
        "200": {$ref: "#/components/responses/Word"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/relays/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readRelay
      summary: A relay as its leader last heard it
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {description: The relay, content: {application/json: {schema: {$ref: "#/components/schemas/Relay"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/relays/{name}/record:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readRecord
      summary: Which group the relay was on at a time, and under which certificate
      description: >-
        A time in the future is refused.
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
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/id"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseRelay
      summary: Release one hold on a relay. With no id this puts it back from a group that a person left it on, and lifts no hold during which a person was there
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by",
                   $ref: "#/components/parameters/id", $ref: "#/components/parameters/anyones"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/relays/{name}/bypass:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: bypassRelay
      summary: Say that a relay has been bypassed, so that a change of mode goes on without it
      description: Bypass only one that `waits_for` lists with `may_bypass`. Whatever the answer, keep it bypassed until it is reinstated.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      responses:
        "200": {$ref: "#/components/responses/Bypassing"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: reinstateRelay
      summary: Put a bypassed relay on the group that it should have, and wait until its bypass may come off
      description: >-
        It sets the relay whatever a person left it on, but undoes no choice that the zone hears of later. After `not_finished`, the relay
        stays out until you ask again. After `not_certified`, ask again at once, since the feeder may be counting on it.
      security: [{token: [operate]}]
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/reason"
        - $ref: "#/components/parameters/by"
        - {name: already, in: query, schema: {type: boolean}, description: "It is in service, though a lost log is remembered to have had it out"}
      responses:
        "200": {$ref: "#/components/responses/Bypassing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/relays/{name}/pass:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: logPass
      summary: Log that the relay has been seen to fall back, so that it may be leased
      description: "`epochrelay commission` makes the test, and then this request."
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [digest]
              properties:
                digest: {type: string, pattern: "^[0-9a-fA-F]{16}$", description: That of the device and its settings}
      responses:
        "200": {$ref: "#/components/responses/Passing"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: removePass
      summary: Remove its pass, which keeps it on its default
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      responses:
        "200": {$ref: "#/components/responses/Passing"}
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
      description: >-
        Report a fall only after it has happened. Whatever is reported, the site must keep to `limit`. A site's statuses are taken in their
        order of arrival. Each waits up to 2 s for the last to be saved, and gets `superseded` at once if a third comes meanwhile.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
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
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      requestBody: {$ref: "#/components/requestBodies/Status"}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/sites/{name}/hold:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: holdSite
      summary: Take a site out of adaptive service, so that groups are assigned for its nameplate
      description: >-
        The site itself is not stopped. The hold is placed in each of the site's zones, or in none if one is known to refuse it. If only some
        take it, the error's `zones` says which.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/id"]
      responses:
        "200": {$ref: "#/components/responses/Holding"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseSite
      summary: Release one hold on a site
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by",
                   $ref: "#/components/parameters/id", $ref: "#/components/parameters/anyones"]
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
      description: >-
        Its switches may move, either way, only while it is permitted. If it has a `position`, isolate its section before asking. With
        switchgear, the answer comes once that is read to be away, and `already` is refused with `has_device`. The API first asks the nodes of
        both feeders' other ties. It refuses if one of those is asked for, does not answer, or has not been told its position since it started.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/already"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: withdrawTransfer
      summary: Say that the switches are in their normal position, and give up the permit
      description: >-
        If it has a `position`, this says that its tie is open, and the answer permits the normal position. With switchgear, the answer comes
        once that is read to be home.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/transfers/{name}/position:
    parameters: [$ref: "#/components/parameters/name"]
    put:
      operationId: reportPosition
      summary: Tell a node that has restarted where its hand-operated tie stands
      description: >-
        It is meant for lists, which may be out of date. So it is refused if the transfer has switchgear, or if its node knows another position.
        `home` is also refused if the feeders' logs have the tie closed, or its section open. The answer is no leave to operate any switch.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [position]
              properties: {position: {type: string, enum: [home, away], description: "Its switches are in their normal position, or its tie is closed"}}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/islands/{name}:
    parameters: [$ref: "#/components/parameters/name"]
    get:
      operationId: readIsland
      summary: Whether an island is asked for (`connected`), and permitted
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: askIsland
      summary: Ask for an island, and wait for its permit
      description: Open its boundary before asking, and start its battery only once it is permitted. A `live` one may instead part once it is permitted.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/already"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: withdrawIsland
      summary: Say that its battery is stopped, and wait until its boundary may close
      description: A `live` island may instead close its boundary first.
      security: [{token: [operate]}]
      parameters: [$ref: "#/components/parameters/wait", $ref: "#/components/parameters/reason", $ref: "#/components/parameters/by", $ref: "#/components/parameters/already"]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "A shared token, a person's own, or an ID token of the sign-on provider. The last two give orders only in the person's zones. One that operates can also read."}

  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}, description: The name in the grid file}
    wait: {name: wait, in: query, schema: {type: string, default: 5s}, description: "How long to wait for the nodes, from 1ms to 30s"}
    recent:
      name: recent
      in: query
      schema: {type: boolean}
      description: >-
        For a display. A zone that does not answer within the wait is still `live` if its leader's last answer came in the last 1.5 s, and was no more
        than 0.5 s slower than its link's quickest. That answer is `age_s` old, and may lack what was confirmed since
    reason: {name: reason, in: query, schema: {type: string}, description: "Free text for the log. For a hold, a release, a mode or a bypass, at most 200 characters"}
    by: {name: by, in: query, schema: {type: string}, description: "Who gives the order, in at most 60 characters. A person's own token gives the name, and refuses any other"}
    id:
      name: id
      in: query
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$"}
      description: >-
        Names the hold. Without it, each request places a new hold and its answer has the id,
        and a release lifts the only hold of `by`, or is refused if there are several
    despite_holds: {name: despite_holds, in: query, schema: {type: boolean}, description: "Restore reclosing on held feeders too. Of people, only a supervisor may. A later hold, tag or order for a mode voids it"}
    anyones: {name: anyones, in: query, schema: {type: boolean}, description: "Release the hold, or cancel the order, with that id though it is another person's"}
    already: {name: already, in: query, schema: {type: boolean}, description: "It has closed there without a permit, so its feeders must follow"}
    zone: {name: zone, in: query, schema: {type: string}, description: Only this zone's events}
    notable: {name: notable, in: query, schema: {type: boolean}, description: "Leave out switches, pickups and sites' changes"}
    after: {name: after, in: query, schema: {type: integer}, description: Only events with a higher id}

  requestBodies:
    Mode:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [mode]
            properties:
              mode: {type: string}
              zones: {type: array, items: {type: string}, minItems: 1, description: "Only for /v1/mode. Leave it out for every feeder; null is refused"}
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
    Bypassing:
      description: The order is certified
      content:
        application/json:
          schema:
            type: object
            required: [relay, out, epochs]
            properties: {relay: {type: string}, out: {type: boolean}, epochs: {$ref: "#/components/schemas/Epochs"}}
    Passing:
      description: The order is certified
      content:
        application/json:
          schema:
            type: object
            required: [epochs]
            properties: {pass: {type: string}, epochs: {$ref: "#/components/schemas/Epochs"}}
    Failure:
      description: >-
        After a 4xx nothing has changed, with three exceptions. After `superseded` a later order has undone this one. After an order for several
        zones, `zones` names any that took it, and after `clock_behind` others may have begun. A declined transfer that may be in force already
        stays asked for, and the message says to withdraw it. After a 504 the order may have taken effect, or may yet.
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
                     not_governed, has_device, not_taken, superseded, transfer_refused, transfer_conflict, transfer_unknown, too_large, busy,
                     internal, not_ready, unreachable, not_saved, not_permitted, not_certified, not_begun, clock_behind,
                     transfer_declined, no_such_mode, mode_refused, falls_short, mode_unknown, bypass_refused, not_finished, too_many_holds, late, shed, which_hold, anothers_hold,
                     anothers_order, which_order, too_many_orders]
              x-enumDescriptions:
                bad_request: The request is malformed or out of range, or has an unknown or repeated key or parameter
                unauthenticated: It has no valid token
                forbidden: It is an order with a reading token, under another's name, or outside the person's role or zones
                cross_origin: It comes from a page of another origin
                not_found: There is no such path or name. If the error has `zones`, the rest of the list was ordered
                not_recorded: The record has nothing that early
                method_not_allowed: The path does not take that method
                not_governed: The site moves no zone's currents, or the device is a fuse
                has_device: The site or the switch takes its status from its equipment
                not_taken: The switchgear does not show the request. It is in local control, locked out or out of reach
                superseded: A later request gave the site another status or the feeder another mode, or released that hold. Or a repeated pass has been revoked since
                transfer_refused: No settings cover the transfer. The message has the plan's reason
                transfer_conflict: Another transfer on either feeder is asked for
                transfer_unknown: The position of another transfer on either feeder is not known
                too_large: The body is over 4 KiB (256 KiB if it lists zones), or the path and query are over 2,048 characters
                busy: There is a flood of holds, or of requests for events. Try again in a second
                internal: The API has failed
                not_ready: The API hears no zone's leader
                unreachable: The wait ran out before the node or the zone had answered
                not_saved: The wait ran out before every zone had saved the status
                not_permitted: The wait ran out before the permit came
                not_certified: The wait ran out before a majority had signed for the order
                not_begun: The wait ran out before the zone had a log and a leader
                clock_behind: A node knows an epoch so high that `begin` has no number left
                transfer_declined: A feeder is held, abnormal or in another mode, or has a relay in local control. The request is taken back, unless the message says to withdraw it. A withdrawal gets this if a hold, a person, a lockout or a restart of the switch's node has stopped it, or may have
                no_such_mode: The feeder has no such mode to order. If the error has `zones`, the rest of the list was ordered
                mode_refused: The feeder serves a transfer or an island, or follows a standing order for another mode. Or the mode is not proven without a bypassed relay
                falls_short: Every feeder has done what its plan can, but one with fire risk has no fast trip, or its head recloses. `zones` says which
                mode_unknown: Each zone has a log, but one cannot tell its mode. The message says what was read, and what to state or set
                bypass_refused: No change is proven without that relay, or its bypass may not come off yet
                not_finished: The wait ran out before every relay had been read on its group
                too_many_holds: The feeder has 100 holds. Each thing still has room for one with no name, and past 128 KiB of holds for one with no reason either
                late: The ticket is missing or has expired, or the connection does not answer. Repeat the order with this answer's ticket
                shed: The site is a generator that an island keeps off, and that island is not known to be at home
                which_hold: A release with no id fits several holds
                anothers_hold: That id is of another person's hold, or of one with other words
                anothers_order: That id is of another person's standing order, or of one with other terms
                which_order: The last order of that id is cancelled already, and an earlier one is overdue. To cancel that too, add its `given_at`
                too_many_orders: Every feeder of the list has 32 standing orders
            zones: {type: array, items: {$ref: "#/components/schemas/Ordered"}, description: "After an order for a mode, or one about a hold that not every zone has taken"}
            hold_list: {$ref: "#/components/schemas/Holds"}
    Epochs:
      type: array
      items: {type: object, required: [zone, epoch], properties: {zone: {type: string}, epoch: {type: integer}}}
    Standing:
      type: object
      required: [name, node, known, connected, output, saved, epochs, limit, permitted]
      properties:
        name: {type: string}
        node: {type: string}
        known: {type: boolean, description: "False until its node has been given a status since it started, and while its inverter is not being read"}
        connected: {type: [boolean, "null"], description: "Null unless known, or unless switchgear that cannot be read is asked for"}
        output: {type: [number, "null"], description: Null when connected is}
        saved: {type: boolean, description: Each of its zones has certified the status}
        epochs: {$ref: "#/components/schemas/Epochs"}
        limit: {type: number, description: "The most that it may give, as a share of nameplate. At 0 it stays disconnected"}
        permitted: {type: boolean, description: "It is to be connected, and the limit covers its output"}
        position: {type: string, enum: [home, open, away], description: "Where a switch of feeders with modes may now be: normal, open on both sides, or in force. Left out while there is `doubt`"}
        declined: {type: string, description: "Which feeder has turned it down, and why"}
        doubt: {type: string, description: "In a reading of a switch with no device: it has had leave to close, which its feeders do not confirm now. It may have been closed. `permitted` is false, and `connected` says whether it counts as in force"}
        driven: {type: boolean, description: "Its node works the switchgear, so position is as read. known is false while that moves or cannot be read"}
        fenced: {type: boolean, description: "A change of plan has fenced that node, and it has heard no agent in the last 13 s"}
        live: {type: boolean, description: "An island's groups suit the grid too: it may part once it is permitted, and close its boundary at any time"}
        sheds: {type: array, items: {type: string}, description: The machines that must be kept off while an island is not at home}
    Holding:
      type: object
      required: [held, epochs, unconfirmed]
      properties:
        held: {type: boolean, description: It stays true after a release if another hold stands}
        hold: {$ref: "#/components/schemas/Hold"}
        abnormal: {$ref: "#/components/schemas/Holds"}
        already: {type: boolean, description: "That hold stood already, or there was none to release"}
        message: {type: string, description: For people}
        hold_list: {$ref: "#/components/schemas/Holds"}
        epochs: {$ref: "#/components/schemas/Epochs"}
        unconfirmed: {type: array, items: {type: string}, description: Held relays that have not said that they are on their defaults and switches that may still close; or a released relay that is not back from where a person left it. While a fast trip is kept by holds or is under way every relay of the feeder counts as held}
        closed: {type: array, items: {type: string}, description: Switches that had closed before the hold could stop them}
        put_back: {type: string, enum: [done, waiting, refused], description: "Of a released relay that a person had moved. One that is waiting will move once what `message` names is done; one that is refused will not"}
        waits_for: {type: string, description: The relay that must move before it}
    Hold:
      type: object
      required: [by, reason]
      properties:
        id: {type: string, description: Tells it from the other holds on the same thing}
        relay: {type: string}
        site: {type: string, description: With neither it is the feeder's}
        by: {type: string}
        reason: {type: string}
        at: {type: string, format: date-time, description: When it was asked for}
        abnormal: {type: boolean, description: "It is no hold, but a declaration that the feeder is abnormal"}
    Holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
    Moves:
      type: array
      description: In order of wave. A move waits only for moves of earlier waves
      items:
        type: object
        required: [relay, from, to, wave, made]
        properties: {relay: {type: string}, from: {type: integer}, to: {type: integer}, wave: {type: integer}, made: {type: boolean}}
    Preview:
      type: object
      required: [mode, zones, unproven]
      properties:
        mode: {type: string}
        unproven: {type: array, items: {type: string}, description: "The feeders that should have had the mode, and why they do not"}
        bad_names: {type: array, items: {type: string}, description: "Why each of the list's other names would be passed over"}
        at: {type: string, format: date-time}
        until: {type: string, format: date-time}
        zones:
          type: array
          items:
            type: object
            required: [zone, now, relays, waves, gives_up, achieves, obstacles, hold_list]
            properties:
              zone: {type: string}
              now: {type: [string, "null"]}
              relays: {type: integer, description: How many would move}
              waves: {type: integer}
              gives_up: {type: array, items: {type: string}}
              achieves: {type: string, description: "The mode that the feeder would then have at best"}
              shortfalls: {$ref: "#/components/schemas/Shortfalls"}
              longest_s: {type: number, description: "The mode's longest time to trip, if its plan has proven one"}
              obstacles: {type: array, items: {type: string}, description: "What would have the order refused, or stall it"}
              hold_list: {$ref: "#/components/schemas/Holds"}
              moves: {$ref: "#/components/schemas/Moves"}
    Shortfalls:
      description: Each way in which a feeder has less than was ordered. Left out if there is none
      type: array
      items:
        type: object
        required: [code, text]
        properties:
          code:
            type: string
            enum: [no_fast_trip, head_recloses, recloses, bypassed, other_group, unheard, wrong_settings, switch, abnormal, not_followed, unrecorded]
            x-enumDescriptions:
              no_fast_trip: The plan has none. If it can stop reclosing, the feeder goes to `no-reclose` and the order `falls_short`. Otherwise it stays in normal, and is `left_out`
              head_recloses: The head cannot change group, and goes on reclosing. The mode is `partial`, and the order `falls_short`
              recloses: Another device goes on reclosing. The mode is `partial`, and the order succeeds
              bypassed: A relay is declared out. The mode is `partial`, and the order succeeds
              other_group: A person has moved a relay. The mode is `partial`, and the order waits for that relay
              unheard: A relay is silent. The mode is `partial`, and the order waits for it
              wrong_settings: A relay's stamp is not its plan's. The mode is `partial`, and the order waits for it
              switch: A transfer or an island comes first, and the mode is that switch's. The order is refused, or waits if it is a standing one
              abnormal: The feeder is declared abnormal, or a tie or an island is closed without its settings. The mode is `partial`, and the order succeeds
              not_followed: Only in a history. A standing order was in force, and had yet to reach the feeder or was waived
              unrecorded: The record does not show what the feeder had
          relay: {type: string, description: Left out if it is about the whole feeder}
          text: {type: string}
          remedy: {type: string}
    Ordered:
      type: object
      required: [zone, outcome, hold_list]
      properties:
        zone: {type: string}
        outcome: {type: string, enum: [finished, unfinished, not_certified, refused, superseded, late, falls_short, left_out, scheduled, not_found, no_such_mode]}
        epoch: {type: integer, description: One that has the order}
        achieved: {type: string, description: "The mode that the feeder has, if it is finished or falls short"}
        shortfalls: {$ref: "#/components/schemas/Shortfalls"}
        why: {type: string, description: "What is wrong; or, if it is finished, the relays that are bypassed or not heard"}
        hold_list: {$ref: "#/components/schemas/Holds"}
    Ordering:
      type: object
      required: [mode, zones]
      properties:
        mode: {type: string}
        zones: {type: array, items: {$ref: "#/components/schemas/Ordered"}}
        id: {type: string, description: That of a standing order}
        message: {type: string, description: For people}
    OrderTerms:
      type: object
      required: [id, mode, by, reason, given_at]
      properties:
        id: {type: string}
        mode: {type: string}
        by: {type: string, description: Its owner}
        reason: {type: string}
        given_at: {type: string, format: date-time}
        at: {type: string, format: date-time, description: "Its start, if it has one"}
        until: {type: string, format: date-time, description: "Its end, if it has one"}
        for_rollout: {type: boolean, description: It is a waiver}
        cancelled_by: {type: string, description: "Who has cancelled it, if anyone has. It is empty if they gave no name"}
    OrderState:
      type: string
      enum: [met, scheduled, overdue, unmet]
      description: An overdue order is cancelled, even in vain, or past its end, and the feeder is not known to have ended it. A whole order has the last of these that any feeder has
    OrderPart:
      type: object
      required: [zone, state]
      properties:
        zone: {type: string}
        state: {$ref: "#/components/schemas/OrderState"}
        why: {type: string, description: "What is wrong, or else any exceptions"}
        ended: {type: boolean, description: "The feeder has ended the order, and only holds keep its mode"}
    StandingOrders:
      type: object
      required: [orders, unheard]
      properties:
        unheard: {type: array, items: {type: string}, description: The zones whose logs could not be read}
        orders:
          type: array
          items:
            type: object
            allOf: [$ref: "#/components/schemas/OrderTerms"]
            required: [state, saved, zones, unmet]
            properties:
              state: {$ref: "#/components/schemas/OrderState"}
              saved: {type: boolean, description: "False while no zone's log has it, or its cancelling"}
              zones: {type: array, items: {type: string}, description: The feeders of its list in which it has not ended}
              unmet: {type: array, items: {$ref: "#/components/schemas/OrderPart"}, description: Those in which it is unmet or overdue}
              metered_age_s: {type: number, description: "The age of the oldest reading on a metered link that its state rests on"}
    Gateways:
      type: object
      required: [gateways]
      properties:
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
        standbys: {type: array, items: {$ref: "#/components/schemas/Gateway"}, description: The second nodes of the relays that have one}
    Gateway:
      type: object
      required: [name, node, answers, group, default, obeys, settings, stamp]
      properties:
        name: {type: string}
        node: {type: string}
        answers: {type: boolean, description: "It runs, on the API's plan"}
        group: {type: [integer, "null"], description: Null unless it has read its relay in the last 5 s}
        default: {type: integer}
        obeys: {type: boolean, description: "An agent could still move its relay: no change of plan has fenced it, or it has heard one in the last 13 s"}
        fences: {type: array, items: {type: integer}, description: The numbers of the changes of plan that have it ignore its agents}
        settings: {type: string, enum: [checked, unchecked, wrong, unknown], description: As for a relay}
        stamp: {type: [integer, "null"], description: "What its relay shows, or 0 if its profile has no point for that. Null if `group` is"}
    Found:
      type: object
      required: [found, more]
      properties:
        more: {type: integer}
        found:
          type: array
          items:
            type: object
            required: [kind, name]
            properties: {kind: {type: string, enum: [zone, relay, site, transfer, island]}, name: {type: string}, zone: {type: string}}
    Change:
      type: object
      description: A change of mode that is asked for and not finished
      required: [to, step, for_s, wave, waves, made, moves, stalled, waits_for]
      properties:
        to: {type: string}
        step: {type: string, enum: [reading, preparing, moving], description: "Reading the relays after `begin`; ending leases or waiting for a switch to open; moving relays"}
        for_s: {type: number, description: At least how long it has been at that step}
        wave: {type: integer, description: "The first with a move that is not made, or 0 before any may be"}
        waves: {type: integer}
        made: {type: integer}
        moves: {type: integer}
        stalled: {type: boolean}
        waits_for:
          type: array
          items: {type: object, required: [name], properties: {name: {type: string}, why: {type: string}, remedy: {type: string}, may_bypass: {type: boolean}}}
        reclosing: {type: array, items: {type: string}, description: "While a change to a mode for fire is stalled: the devices that are not known to have stopped reclosing"}
    Begun:
      type: object
      required: [zones]
      properties:
        zones:
          type: array
          items:
            type: object
            required: [zone, epoch, begun, held]
            properties:
              zone: {type: string}
              epoch: {type: integer}
              begun: {type: boolean, description: False if it already had a log}
              mode: {type: [string, "null"], description: "Null while it is not known"}
              shortfalls: {$ref: "#/components/schemas/Shortfalls"}
              why: {type: string, description: "What it waits for, if its mode is unknown or changing"}
              held: {type: boolean, description: "The whole feeder is held. Place again any hold that was lost, and then release it"}
    Progress:
      type: object
      properties:
        rollout:
          type: object
          description: Left out if none is under way
          required: [plan, steps, taken, instruction]
          properties:
            version: {type: integer}
            plan: {type: string, description: The new plan's digest}
            steps: {type: array, items: {type: string, enum: [withdraw, stop-agents, load-relays, change-grid, change-sites, start-agents]}}
            taken: {type: integer, description: "The step that is being carried out, from 1; 0 before the first"}
            instruction: {type: string, description: What that step asks for}
            zones: {type: array, items: {type: string}, description: Those concerned. Left out if all are}
            nodes:
              type: array
              description: That step's first 200 nodes, each with the name of its relay, site or zone
              items: {type: object, required: [node, name], properties: {node: {type: string}, name: {type: string}, task: {type: string, description: "For people: what a relay that is loaded needs"}}}
            more_nodes: {type: integer}
            changes:
              type: array
              description: What an amendment adds and removes, and the relays whose settings it changes
              items: {type: object, required: [name, what], properties: {name: {type: string}, what: {type: string}}}
    NextStep:
      type: object
      required: [step, ready, waits_for]
      properties:
        step: {type: integer}
        ready: {type: boolean, description: "Nothing that can be checked stands in its way. Loading relays and work in the field cannot be"}
        waits_for: {type: array, items: {type: string}}
    MachineNotices:
      type: array
      description: One for each machine's trouble, or a single one if more than five have the same
      items: {type: object, required: [severity, text], properties: {severity: {type: string, enum: [alarm, warning, note]}, text: {type: string}}}
    Machines:
      type: object
      required: [attention, machines]
      properties:
        attention: {$ref: "#/components/schemas/MachineNotices"}
        machines:
          type: array
          items:
            type: object
            required: [name, build, last_word_s, agents, gateways, api, troubles]
            properties:
              name: {type: string}
              centre: {type: string}
              address: {type: string, description: Where it was last hailed}
              metered: {type: boolean}
              build: {type: [string, "null"], description: That of its node which answered last}
              last_word_s: {type: [number, "null"], description: "The most time since this API or a leader heard it, or null if neither is known to have"}
              agents: {type: integer}
              gateways: {type: integer}
              standing_by: {type: integer, description: "Those of its gateways whose relay is served by its other node, and which answer their leaders"}
              api: {type: boolean}
              troubles:
                type: array
                items:
                  type: object
                  required: [cause, text]
                  properties:
                    cause:
                      type: string
                      enum: [dead, stopped, stale_key, firewall, other_release, other_plan, disk, clock, firewall_or_frozen, silent, second_node, unknown]
                      x-enumDescriptions:
                        dead: The network reports that it cannot find the host
                        stopped: Its port is closed, or only some of its process's nodes answer. A node whose own key is revoked refuses to start. A firewall can imitate a closed port
                        stale_key: It replies, but cannot check the API's question. Or it lacks the present key of a peer
                        firewall: It sends but receives nothing, a firewall rejects its datagrams, or only some of its peers hear it. Or its API hears too few agents
                        other_release: Its datagrams have another version. Builds that work together are no trouble
                        other_plan: Its plan is not the API's
                        disk: An agent cannot write its state or its record, or found its state corrupt
                        clock: Its time of day is over 0.5 s from the middle one of the machines with agents or APIs
                        firewall_or_frozen: The host is up, but no datagram comes from it
                        silent: Nothing comes from it, and the network reports nothing. A stopped machine that dials out looks like this too
                        second_node: One of its nodes runs twice, as when a machine comes back with an old folder. This is an alarm
                        unknown: A node takes no part, and nothing shows why yet
                    text: {type: string, description: Words that follow the machine's name}
                    nodes: {type: array, items: {type: string}, description: "Up to eight that it concerns, unless that is the whole machine"}
                    runs_on: {type: string, description: "For `second_node`, the names and addresses of both machines"}
    Stopping:
      type: object
      required: [safe, message, zones, last_api, relays, sites]
      properties:
        safe: {type: boolean, description: False also if it is not known}
        message: {type: string}
        zones:
          type: array
          description: Those that make it unsafe
          items:
            type: object
            required: [zone, effect, why]
            properties:
              zone: {type: string}
              effect:
                type: string
                enum: [stops, cannot_recover, stalls, misses_order, no_standby, lacks_record, unknown]
                x-enumDescriptions:
                  stops: The zone would lose its majority, and go on once the machines are back
                  cannot_recover: The zone would stop, and then still wait for an agent that is silent now
                  stalls: The zone is changing its mode, and would lose a relay's or a switch's node
                  misses_order: The zone would lose such a node, and has an order that is unmet or starts within an hour
                  no_standby: A relay would lose one of its two nodes, and the other does not answer
                  lacks_record: Every agent that would stay has yet to copy all of the record. This can be a removed feeder
                  unknown: The zone has no leader that answers, or an agent that it needs did not reply or reach a relay in time
              why: {type: string}
        last_api: {type: boolean, description: "It stops an API, and leaves none that is known to work"}
        relays: {type: array, items: {type: string}, description: Those that would have no gateway that is known to run}
        sites: {type: array, items: {type: string}, description: The same for sites and switches}
        taken_over: {type: array, items: {type: string}, description: The relays that their other node would take over}
    Utility:
      type: object
      required: [name, plan, access, drills, zones]
      properties:
        name: {type: string}
        plan: {type: string, description: The plan's digest}
        deployment: {type: string, description: "Its identity, unless its folder is from 253d071 or earlier"}
        node: {type: string, description: The API that answers}
        other_apis:
          type: array
          description: Where to go if this one is lost. Left out if it is the only one
          items: {type: object, required: [machine, url], properties: {machine: {type: string}, centre: {type: string}, url: {type: string}}}
        turn: {type: integer, description: "How many changes of plan came before the API started, if any"}
        access: {type: string, enum: [read, operate]}
        user:
          type: object
          description: Whose token it is, unless it is a shared one
          required: [name, by, role, zones]
          properties:
            name: {type: string}
            by: {type: string, description: The name as the record has it}
            role: {type: string, enum: [reader, operator, supervisor]}
            zones: {type: array, items: {type: string}, description: The feeders in which they may give orders}
        drills: {type: array, items: {type: string}, description: Empty but on a training cluster}
        zones: {type: array, items: {$ref: "#/components/schemas/Summary"}, description: "With `fold`, their `attention` leaves out the silences that a machine's notice stands for"}
        stopped_machines: {type: array, items: {type: string}, description: Those whose programs are known not to run}
        machine_count: {type: integer}
        attention: {$ref: "#/components/schemas/MachineNotices"}
        holds: {type: integer, description: "As last heard. One on a site counts once here, and once in each of its zones"}
    Summary:
      type: object
      required: [name, substation, state, age_s, epoch, term, attention]
      properties:
        name: {type: string}
        number: {type: integer, description: "The one in its nodes' names. It lasts while other feeders come and go"}
        substation: {type: string}
        state: {type: string, enum: [live, leaderless, unheard, unbegun], description: "If it is live, the rest has all that was confirmed before the request began. Otherwise it is stale"}
        age_s: {type: number, description: "How old its leader's last answer may be, with its time on the way"}
        delay_s: {type: number, description: "The part of age_s that the answer may have spent on its way, or waiting for this API"}
        epoch: {type: [integer, "null"], description: "Null until a leader has answered. The counts that only a leader knows are then left out"}
        term: {type: [integer, "null"]}
        mode: {type: [string, "null"], description: "The one that the feeder has. `partial` if a relay is an exception or the feeder is abnormal, `changing` while a change is open, and null if it is not known"}
        ordered_mode: {type: [string, "null"], description: "The mode that the orders in its log come to, or null if that is not known"}
        plain_order: {type: string, description: "Its last order with no id. Left out for normal"}
        shortfalls: {$ref: "#/components/schemas/Shortfalls"}
        proof_outdated: {type: boolean, description: "Only an earlier release has proven its settings, or its ordered pairs are not accepted"}
        recloses_between_modes: {type: boolean, description: "Its plan has two modes for fire with no direct way between them"}
        pending:
          description: The orders for its transfers and islands that have not been carried out
          type: array
          items:
            type: object
            required: [name, waits_for]
            properties:
              name: {type: string}
              withdrawn: {type: boolean, description: The order is to go home}
              waits_for:
                description: The other feeders, or their relays, that hold it up. This feeder's own are in `change`
                type: array
                items: {type: object, required: [name, zone], properties: {name: {type: string}, zone: {type: string}, why: {type: string}, remedy: {type: string}, may_bypass: {type: boolean}}}
        no_fast_trip:
          description: Present if the feeder has fire risk, and its plan has no fast trip
          type: object
          required: [cause, remedy]
          properties: {cause: {type: string}, remedy: {type: string}}
        modes: {type: array, items: {type: string}, description: "Those that can be ordered, if there is a choice"}
        change: {$ref: "#/components/schemas/Change"}
        orders:
          description: The standing orders that it follows, or is to
          type: array
          items: {type: object, allOf: [$ref: "#/components/schemas/OrderTerms", $ref: "#/components/schemas/OrderPart"], properties: {unsaved: {type: boolean, description: "No zone's log has it yet"}}}
        bypassed: {type: string, description: "The relay that is declared out, if any"}
        abnormal: {type: array, items: {$ref: "#/components/schemas/Hold"}, description: "The declarations that it is switched as its plan does not foresee"}
        tagged: {type: array, items: {type: string}, description: "The relays that last showed a hot-line tag"}
        exposures: {type: integer, description: "Relays in local control, and switches in force without their settings"}
        relays_astray: {type: integer}
        relay_count: {type: integer}
        relays_adapted: {type: integer, description: On a group faster than their default}
        relays_silent: {type: integer}
        relays_metered: {type: integer, description: "Relays that are metered, so that a silence takes up to 60 s to notice"}
        metered_age_s: {type: number, description: "The greatest age_s of those relays. The mode and the counts rest on readings as old as that"}
        relays_inactive: {type: integer}
        relays_local: {type: integer}
        relays_unwritable: {type: integer}
        relays_in_doubt: {type: integer, description: "They answer but are not believed, or have overrun their write bound"}
        relays_uncommissioned: {type: integer, description: "Their `commissioning` is missing or changed"}
        relays_revoked: {type: integer}
        sites_unbound: {type: integer}
        holds: {type: integer}
        agent_count: {type: integer}
        agents_ready: {type: integer}
        disks_failing: {type: integer}
        states_damaged: {type: integer, description: "Agents that found their stored state corrupt, or a stranger's"}
        records_failing: {type: integer, description: Agents that cannot write the retained record}
        records_behind: {type: integer, description: Agents whose copies of the retained record are catching up}
        clocks_skewed: {type: integer, description: Agents whose time of day is not agreed}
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
        held: {type: [boolean, "null"]}
        hold_list: {$ref: "#/components/schemas/Holds"}
        unprotected: {$ref: "#/components/schemas/Unprotected"}
        mode_order: {$ref: "#/components/schemas/Hold"}
        mode_orders:
          description: Each name and reason with which the present mode has been ordered since it was another, oldest first
          type: array
          items:
            type: object
            required: [by, reason, at]
            properties: {by: {type: string}, reason: {type: string}, at: {type: string, format: date-time}, certified_at: {type: string, format: date-time}}
        hold_dates:
          description: When each hold was certified, if the API has heard the leader that did so
          type: array
          items:
            type: object
            required: [id, certified_at]
            properties: {id: {type: string}, relay: {type: string}, site: {type: string}, certified_at: {type: string, format: date-time}}
        moves: {$ref: "#/components/schemas/Moves"}
        certificate: {$ref: "#/components/schemas/Certificate"}
        agents:
          type: array
          items:
            type: object
            required: [node, health, leads, out]
            properties:
              node: {type: string}
              health: {type: string, enum: [ready, recovering, disk_failing, cut_off, silent], description: "One is cut_off if the others do not hear it, or cannot bring it up to date"}
              leads: {type: boolean}
              machine: {type: string, description: The one that runs its node}
              out: {type: boolean, description: "It was silent for 30 s, and the log, as last read, leaves it out. The zone needs both other agents until it is heard again"}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}, description: Empty until a leader has answered}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
        transfers:
          type: array
          description: The plan's transfers and islands, even before a leader has answered. The fields are as in `sites`
          items:
            type: object
            required: [name]
            properties:
              name: {type: string}
              island: {type: boolean}
              logged: {type: boolean}
              refused: {type: string}
              route: {type: string, enum: [home, asked, open, away, unknown], description: "How it stands, by what the feeder has heard. With `away`, its lines are fed through the tie or by the battery. It is no leave to close"}
              fire_day: {type: boolean, description: This feeder has a mode for it that starts from fast trip}
              declined_in_fire: {type: string, description: Why this feeder declines it while in its mode for fire}
    Relay:
      type: object
      required: [name, node, zone, stale, group, assigned, default, epoch, lease_s, round_trip_s, silent, busy, pinned, held, fuse]
      properties:
        name: {type: string}
        node: {type: string}
        zone: {type: string}
        machine: {type: string, description: The one that runs its node}
        stale: {type: boolean, description: "Its leader does not hear it or its zone is not live, so it may have left `group`"}
        group: {type: [integer, "null"], description: "As it last reported, or null if that is not known. 1 is the fastest"}
        assigned: {type: integer, description: What the newest epoch names}
        default: {type: integer, description: That of normal. Higher groups are for other modes}
        groups: {type: integer}
        epoch: {type: [integer, "null"], description: "The one that it held at its last report, if any"}
        since: {type: string, format: date-time}
        since_doubt: {type: string, description: "Why `since` may be wrong by more than the links' delay"}
        lease_s: {type: number, description: The least time for which it keeps a group other than its default}
        round_trip_s: {type: [number, "null"]}
        age_s: {type: number, description: "If it is metered, or its reading is 2.5 s older than is usual on its link, the time since it was last known to be on that group"}
        metered: {type: boolean, description: "Its link is metered, or its profile has integrity_s or fresh_within_s, so age_s may reach 60 before it is stale or silent"}
        silent: {type: boolean}
        busy: {type: boolean, description: Picked up or changing group}
        pinned: {type: boolean, description: "Assigned its default whatever the sites do; see `why`"}
        held: {type: boolean}
        tagged: {type: boolean, description: "It showed a hot-line tag when it was last read"}
        may_bypass: {type: boolean, description: "Its feeder is at rest, and is proven without it"}
        fuse: {type: boolean}
        in_control: {type: boolean, description: "A person has yet to hand control back, so it cannot be put back"}
        local: {type: boolean, description: "A person has control of it, or has left it on a group of their choice. With astray, it only counts as theirs"}
        unwritable: {type: boolean, description: "It can be read, but its last writes failed"}
        commissioning:
          type: string
          enum: [passed, missing, changed, revoked, void]
          description: "Left out if it is never leased. Changed: the pass is for another device or other settings. Revoked: its fallback is in doubt. Void: the pass is from an earlier release, or is not in its gateway's data folder"
        settings:
          type: string
          enum: [checked, unchecked, wrong, unknown]
          description: "Checked: it shows the plan's stamp. Wrong: it last showed another. Unchecked: its profile or the plan has no stamp. Left out for a fuse"
        stamp: {type: integer, description: "The one that the plan gives it, if any"}
        astray: {type: boolean, description: It is on a default that no leader gave it}
        why:
          type: object
          description: Why it is assigned no faster group. Left out if it has none
          required: [code, text]
          properties:
            text: {type: string, description: For people}
            names: {type: array, items: {type: string}}
            code:
              type: string
              enum: [sites, neighbour, mode, bypassed, held, abnormal, unreadable, silent, local, zone_local, old_plan, old_profile, slow_device, wrong_settings, zone_wrong_settings, unwritable, pass_revoked, not_commissioned, pass_changed, pass_void, slow_link, resting]
              x-enumDescriptions:
                sites: It must allow for those sites or ties. One that is held, or has no status, counts at nameplate and is marked so
                neighbour: It must trail those relays, which are kept on their defaults. Ask them why
                mode: The feeder is in that mode, or is changing to it
                bypassed: It, or another relay of the feeder, is declared out
                held: An operator holds it, or its feeder
                abnormal: Its feeder is declared abnormal
                unreadable: Its node cannot read it, or does not believe it
                silent: Its node is not heard
                local: A person has taken control of it
                zone_local: A person has taken control of another relay of the feeder
                old_plan: The plan gives it no heartbeat. Plan again, and roll that out
                old_profile: Its profile must say more before it can have a lease
                slow_device: It answers writes too slowly for a lease
                wrong_settings: It does not show its plan's stamp
                zone_wrong_settings: Another relay of the feeder does not show its plan's stamp
                unwritable: Its node can read it, but cannot write to it
                pass_revoked: It lost its pass by not falling back, or by taking a late write. Commission it again
                not_commissioned: It has no pass. Commission it
                pass_changed: Its pass is for another device or other settings. Commission it again
                pass_void: Its pass is from an earlier version, or its node's data folder lacks it. Commission it again
                slow_link: Its link is too slow for a lease
                resting: It has switched or fallen silent too often
        pass: {type: string, description: The digest that commissioning logged for it}
    Site:
      type: object
      required: [name, node, transfer, connected, output, wish, cap, promise_s, unbound, held]
      properties:
        name: {type: string}
        node: {type: string}
        transfer: {type: boolean}
        connected: {type: [boolean, "null"], description: "Null, like the next two, if no status is saved"}
        output: {type: [number, "null"], description: "What it would give if nothing held it back, as saved"}
        wish: {type: [number, "null"], description: "The top of the band that this needs, or 0 for a transfer that has been declined"}
        cap: {type: number, description: What the zone is prepared for}
        promise_s: {type: number}
        machine: {type: string, description: The one that runs its node}
        unbound: {type: boolean, description: "It has no promise or no status, and counts at nameplate"}
        held: {type: boolean}
        island: {type: boolean}
        logged: {type: boolean, description: "It is a switch of feeders with modes, whose permits are logged"}
        position: {type: string, enum: [home, open, away], description: Where the switch counts as standing. It is no leave to close}
        refused: {type: string, description: Why the plan refuses a transfer}
    Certificate:
      type: object
      required: [plan, epoch, term, leader, entry, groups, signatures]
      properties:
        plan: {type: string}
        epoch: {type: integer, description: "Epochs and terms start from the time of day in microseconds, so they have 16 digits. They stay below 2^53"}
        term: {type: integer}
        leader: {type: integer}
        entry: {type: string, description: "The SHA-256 of the log entry, in hex"}
        groups: {type: array, items: {type: integer}}
        signatures: {type: object, additionalProperties: {type: string}, description: "Ed25519 in hex, by the agent's index"}
        pinned: {type: array, items: {type: integer}, description: In the record only}
        held: {type: array, items: {type: string}, description: In the record only}
        ordered: {type: string, description: "In the record only, and left out for normal"}
        mode: {type: string, description: "In the record only, and left out for normal. It is the log's, whatever the feeder had of it"}
        phase: {type: string, enum: [entering, leaving, unknown], description: In the record only}
        abnormal: {type: array, items: {type: string}, description: "In the record only: the ids under which the feeder was declared so"}
        uncovered: {type: array, items: {type: string}, description: "In the record only: the ties and islands that were closed without their settings"}
        tagged: {type: array, items: {type: string}, description: In the record only}
        exceptions: {$ref: "#/components/schemas/Shortfalls"}
        zone_held: {type: boolean, description: In the record only}
        from_relay: {type: boolean, description: "Its leader never recorded it, so the other keys of the record are not known"}
    Unprotected:
      type: object
      description: A feeder's lines that are not known to be in the fast trip that is ordered
      required: [zone, km, sections, why]
      properties:
        zone: {type: string}
        km: {type: number}
        why: {type: string, description: "What holds it up. Every section is listed while it is not heard, is abnormal, or has a transfer or an island in force"}
        sections:
          type: array
          description: Each is the lines from one relay to the next ones, fuses apart, as the ties and islands stand. It comes after the one that feeds it
          items:
            type: object
            required: [relay, km, beyond_km, slow, recloses]
            properties:
              relay: {type: string, description: "The one that feeds it, or the island whose battery does"}
              feeder: {type: string, description: "The relay's, if that is another"}
              km: {type: number}
              beyond_km: {type: number, description: "All that opening the relay would cut off, on any feeder"}
              slow: {type: boolean, description: The relay that clears its faults in a fast trip is not known to be on its group for that}
              recloses: {type: boolean, description: "The relay that clears its faults now may reclose. With a tie closed, any device of the feeder or its supplier counts. It is always set on an abnormal feeder"}
              trouble: {type: string, description: What is known to be wrong with its relay}
    Actions:
      type: object
      required: [from, to, actions, doubts]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        actions:
          type: array
          items:
            type: object
            required: [at, by, reason, did, feeders]
            properties:
              at: {type: string, format: date-time}
              by: {type: string}
              reason: {type: string}
              did: {type: string, enum: [order, cancel, override, hold, abnormal, release, bypass, reinstate, transfer, withdraw], description: "`override` is despite_holds. `transfer` and `withdraw` are also for islands"}
              of: {type: string, enum: [declaration, choice, position], description: "A `release` of a declaration, or of a person's choice at a relay, and not of a hold. A `transfer` or `withdraw` that only reported a position"}
              to: {type: string, description: "The relay, site, transfer or island. Left out for a whole feeder"}
              id: {type: string}
              mode: {type: string}
              starts: {type: string, format: date-time}
              ends: {type: string, format: date-time}
              unsigned: {type: boolean, description: Only a record with no signature has it}
              feeders: {type: array, items: {type: string}}
        doubts:
          type: array
          description: Why some actions may be missing
          items: {type: object, required: [text, feeders], properties: {text: {type: string}, feeders: {type: array, items: {type: string}}}}
    History:
      type: object
      required: [from, to, feeders]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        feeders:
          type: array
          items:
            type: object
            required: [feeder, periods]
            properties:
              feeder: {type: string}
              unread: {type: array, items: {type: string}, description: The agents whose records could not be read. The others have copies}
              periods: {type: array, items: {$ref: "#/components/schemas/Period"}, description: "They cover the whole time, in order"}
    Period:
      type: object
      required: [from, to, ordered, achieved]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time, description: The start of the next}
        ordered: {type: string, description: "The mode that the feeder's orders came to, or `unknown`"}
        achieved: {type: string, description: "The mode that it had, or `partial`, `changing` or `unknown`"}
        orders:
          description: Those in force
          type: array
          items:
            type: object
            required: [mode, given]
            properties:
              id: {type: string, description: Left out unless it is a standing order}
              edition: {type: integer, description: Tells apart the orders that have had one id}
              mode: {type: string}
              until: {type: string, format: date-time}
              given: {$ref: "#/components/schemas/RecordedDeed"}
              cancelled: {$ref: "#/components/schemas/RecordedDeed"}
        exceptions: {$ref: "#/components/schemas/Shortfalls"}
        doubt:
          type: string
          description: Why it is unknown, and any file of that day that has been edited or damaged
          x-beginnings:
            no leader's record vouches: The zone had no leader, or one died before it wrote. The last few seconds before now are like that too
            not every relay vouches: The relays in `exceptions` were silent, restarting or between two readings, or had the wrong stamp. A metered one vouches only up to its last answer
            an order or the mode changed: The change lies within this period, which is as long as the clocks may differ
            a relay was read on another group: It was seen there only once, so the lapse may reach into the periods on each side. The period is `partial`
            the zone's clocks: They disagreed
            the leader could not write: Its disk was full or failing
            the zone had lost its log: It had yet to find its mode
            the feeder had been removed: An amendment had taken it out
            the record is lost: The time lies between a backup and its restore
            no agent has a record of that day: The day came before the feeder was deployed, or is no longer kept
            it is from the record of an earlier deployment: A fresh install set it aside. Its signatures fit, but only by the keys that it lists itself
            an agent that may keep: It did not answer, and no other has an earlier deployment's record of that time
            the records of: Most of the zone's agents could not be read, and the rest have nothing on that time
            the record is not signed: f9ef0a8 or an earlier version wrote it. The doubt gives the mode that it has
            the record says two things: Two signed files disagree, so a clock was wrong or an agent's key was misused
            the record has been edited or damaged: It names the file, and is on every period of that UTC day. The period is as the sound copies have it, or else unknown
    RecordedDeed:
      type: object
      properties:
        by: {type: string}
        reason: {type: string}
        at: {type: string, format: date-time}
    Stay:
      type: object
      required: [group, since]
      properties:
        group: {type: integer, description: The one that its node read from it. One beyond the plan's was chosen at the panel}
        since: {type: string, format: date-time, description: "When it took that group. After `person`, `outside` or `unknown`, when its node first read it there"}
        epoch: {type: integer, description: "The epoch that it moved under, if its leader moved it. `certificate` has another if that one is not recorded"}
        certificate:
          $ref: "#/components/schemas/Certificate"
          description: >-
            The signed epoch that it moved under. Failing that, the latest of the same plan that named the group around `since`, or by the time
            asked for. There is none after `fallback`, `person` or `outside`
        held: {type: boolean, description: An operator held the relay or its zone at that time}
        tagged: {type: boolean, description: It had last shown a hot-line tag}
        mode: {type: string, description: "The one that the feeder had at that time, or `partial`, `changing` or `unknown`. Left out for normal"}
        ordered_mode: {type: string, description: "The last order by then, or `unknown`. Left out for normal"}
        shortfalls: {$ref: "#/components/schemas/Shortfalls"}
        moved_by:
          type: string
          enum: [grant, fallback, person, outside, unknown]
          x-enumDescriptions:
            grant: Its leader moved it
            fallback: Its lease ran out
            person: A person moved it, in local control
            outside: A person, another client or a restart of the relay moved it
            unknown: Its node found it there at a start, or after readings had failed. It may have fallen back, restarted or been visited
          description: Who or what put it on that group. Left out in the record of an earlier release
        held_unknown: {type: boolean, description: "No leader's record reaches that time, or the clocks leave it open. `held` is then only as last recorded, and `mode` is `unknown`"}
        set_aside: {type: boolean, description: "It is from the record of an earlier deployment, which a fresh install set aside"}
        unsigned: {type: boolean, description: "It rests on lines with no signature, as f9ef0a8 wrote them. An edit of those may not show"}
        doubt: {type: string, description: Why it may have been on another group}
    Events:
      type: object
      required: [events, gap, last, since]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        gap: {type: boolean, description: Some events since `after` are not here}
        last: {type: integer, description: The `after` with which to carry on}
        since: {type: string, format: date-time, description: Events before this time are not here}
    Event:
      type: object
      required: [id, at, kind, notable, zone, text]
      properties:
        id: {type: integer}
        at: {type: string, format: date-time}
        kind:
          type: string
          enum: [switched, busy, status, silent, heard, unbound, transfer, held, abnormal, tag, released, lost, begun, local, unwritable, pass, missed, ordered, started, ended, cancelled, mode, stalled, astray,
                 elected, stale, live, agent, refused, drill]
        notable: {type: boolean}
        zone: {type: string}
        relay: {type: string}
        site: {type: string}
        group: {type: integer}
        epoch: {type: integer, description: "The relay's own; or the one that has the order; or else the zone's when the API saw the change, which may be later than the first to have it"}
        text: {type: string}
        doubt: {type: string, description: Why `at` may be wrong by more than the links' delay}
        hold: {type: string, description: The id of the hold that it is about}
        order: {type: string, description: The id of the standing order that it is about}
        by: {type: string, description: "Who gave the order. For a release it is not the holder, whom the text names"}
        reason: {type: string}
