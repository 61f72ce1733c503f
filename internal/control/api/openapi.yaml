openapi: 3.1.0
info:
  title: Lockstep control API
  version: "1"
  description: >
    Changes a running cluster's plan. Every member of the control log answers every call, over mutual TLS.


    A 2xx answer means done. A 4xx answer means refused, and nothing has changed. A 503 answer, or none, means unknown:
    repeat the call at any member, with the same Idempotency-Key. A change commits whole or not at all, and conflicts only with
    a change to the same thing.

    A later `end` is done only once the channel's stores at two sites have taken it, and is 503 until then. If they have ended
    the channel meanwhile the plan gets the true end. The answer is then 409. So it must be the call's only change, or gets 422.


    Each call names the least role that may make it, in x-role. A change that shortens a retention or a hold, removes a channel
    that has started or puts one back, or changes settings, regions or nodes needs an admin, whichever call makes it. Readers are not shown
    feeds' passphrases.


    At each member, a user may make 2000 calls a second and have 1024 under way. A body has at most 256 KiB, or 64 MiB for
    the two calls that change many channels. The history keeps the last 500000 events, within 128 MiB. The last 100000 idempotency keys are remembered, and the last 64 MiB of their answers.
security: [{certificate: []}]

paths:
  /v1/channels:
    get:
      summary: List channels in the order of their names. A page may be short, or empty, and still have a next.
      x-role: reader
      parameters:
        - {name: after, in: query, description: The last page's next, schema: {type: string}}
        - &limit {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: stage, in: query, schema: {$ref: "#/components/schemas/Stage"}}
        - {name: group, in: query, schema: {type: string}}
      responses:
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/Channels"}}}}
        <<: &failures
          4XX: {$ref: "#/components/responses/Refused"}
          "503": {$ref: "#/components/responses/Unknown"}
    patch:
      summary: Change several channels in one commit. The body has a JSON merge patch for each, by name.
      x-role: operator
      parameters:
        - &dryRun {name: dry_run, in: query, description: Only check the change, schema: {type: boolean}}
        - &key
          name: Idempotency-Key
          in: header
          description: A repeat with the same key changes nothing, and gets the first answer with the status 200.
          schema: {type: string, maxLength: 128}
      requestBody: &object {required: true, content: {application/json: {schema: {type: object}}}}
      responses: &steps
        "200": {description: What was changed, content: {application/json: {schema: {$ref: "#/components/schemas/Steps"}}}}
        <<: *failures

  /v1/channels/{name}:
    parameters: [&name {name: name, in: path, required: true, schema: {type: string}}]
    get:
      summary: Read a channel's keys. The header Lockstep-Stage has its stage.
      x-role: reader
      responses: &channel
        "200": &channelKeys
          description: The channel's keys
          headers: &etag {ETag: {schema: {type: string}}}
          content: &channelBody {application/json: {schema: {$ref: "#/components/schemas/Channel"}}}
        <<: *failures
    put:
      summary: Create a channel. The same body again changes nothing, and another is 409. With If-Match it replaces all the keys.
      x-role: operator
      parameters: &conditional
        - *dryRun
        - *key
        - {name: If-Match, in: header, description: The change is 412 unless this is the ETag, schema: {type: string}}
        - {name: If-None-Match, in: header, description: "With *, the change is 412 if the thing exists", schema: {type: string}}
      requestBody: {required: true, content: *channelBody}
      responses: {"201": *channelKeys, <<: *channel}
    patch:
      summary: Change a channel by a JSON merge patch. A key that is null is taken out, so a null end leaves the end open.
      x-role: operator
      parameters: *conditional
      requestBody: &patch {required: true, content: {application/merge-patch+json: {schema: {type: object}}}}
      responses: *channel
    delete:
      summary: Delete a channel that has not started, or as an admin one that is archived. Its recording is then no longer served.
      x-role: operator
      parameters: *conditional
      responses: &done
        "200": &anObject {description: Done, content: {application/json: {schema: {type: object}}}}
        <<: *failures

  /v1/channels/{name}/end:
    parameters: [*name]
    post:
      summary: End a channel with the first segment that ends 5 s or more from now, unless it ends sooner.
      x-role: operator
      parameters: *conditional
      responses: *channel

  /v1/channels/{name}/state:
    parameters: [*name]
    get:
      summary: Read how far a channel has come, whether its input arrives, and what is wrong with it.
      x-role: reader
      responses:
        "200": {description: Its state, content: {application/json: {schema: {$ref: "#/components/schemas/ChannelState"}}}}
        <<: *failures

  /v1/channels/{name}/push:
    parameters: [*name]
    get:
      summary: Get the URLs to which a venue pushes, with the stream key in each, and what its sender last sent.
      x-role: operator
      responses: *done

  /v1/channels/{name}/push/rotate:
    parameters: [*name]
    post:
      summary: Give a pushed feed a new stream key, and end any push that has the old one.
      x-role: operator
      parameters: *conditional
      responses: *channel

  /v1/channels/{name}/holds:
    parameters: [*name]
    get:
      summary: List a channel's holds.
      x-role: reader
      responses: *done
    post:
      summary: Keep part of a recording, whatever the retention.
      x-role: operator
      parameters: *conditional
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
      responses: *channel
    delete:
      summary: Take out the holds that start at a time. They lapse a day later.
      x-role: admin
      parameters: [*dryRun, *key, {name: from, in: query, required: true, schema: &time {type: string, format: date-time}}]
      responses: *channel

  /v1/channels/{name}/takedowns:
    parameters: [*name]
    get:
      summary: List a channel's takedowns.
      x-role: reader
      responses: *done
    post:
      summary: Erase for good the whole segments that overlap a range. It must be three segments older than the live window, and not held.
      x-role: admin
      parameters: *conditional
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [start, end], properties: {start: *time, end: *time}}}}
      responses: &made {"201": *anObject, <<: *done}

  /v1/channels/{name}/blackouts:
    parameters: [*name]
    get:
      summary: List a channel's blackouts, and its own time as now. Each has a state (pending, begun, ending, ended, missed or cancelled), late if it let programme through, and once the voters have fixed it, a first_segment. One that was prolonged has confirmed_until while they have yet to confirm that, and lapsed_at if they did so too late. One that the voters have overrun has their end as until, with asked_until and perhaps ended_late, and is listed last with called_off if it has left the key. unconfirmed says that they have yet to confirm a sooner end.
      x-role: reader
      responses: *done
    post:
      summary: Add a blackout to the channel's keys, and drop those that ended over a day ago. The body {} puts the slate on every output at once.
      x-role: operator
      parameters: *conditional
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Blackout"}}}
      responses: *done
    delete:
      summary: End the blackouts that are running on exactly those outputs.
      x-role: operator
      parameters:
        - *dryRun
        - *key
        - {name: outputs, in: query, description: Names with commas between them. The default is the blackouts that name no output., schema: {type: string}}
        - {name: from, in: query, description: Ends only the blackout that is listed with this from and until., schema: *time}
        - {name: until, in: query, description: Goes with from. Leave it out if the blackout has none., schema: *time}
        - {name: at, in: query, description: The default is now, schema: *time}
      responses: *done

  /v1/channels/{name}/cues:
    parameters: [*name]
    get:
      summary: List the ad breaks that have lately been fired on a channel. One that has not aired as asked has aired, with from and until, or never.
      x-role: reader
      responses: *done
    post:
      summary: Fire an ad break, up to 30 minutes ahead. It starts at start, or after in, or else in 4 s.
      description: With the header Lockstep-Last-Break, it is 409 if the channel has a break with a higher event than that.
      x-role: operator
      parameters: *conditional
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [duration], properties: {start: *time, in: &duration {type: string, examples: [30s]}, duration: *duration}}
      responses: *made

  /v1/channels/{name}/cues/{event}:
    parameters: [*name, {name: event, in: path, required: true, schema: {type: integer}}]
    delete:
      summary: End an ad break early, or call it off if it has not started by then.
      x-role: operator
      parameters: [*dryRun, *key, {name: at, in: query, description: The default is now, schema: *time}]
      responses: *done

  /v1/channels/{name}/clip:
    parameters: [*name]
    get:
      summary: Export the whole segments that overlap a range as one MP4 file, clear and with no blackout.
      description: >
        A member redirects to a packager, which takes the same call and credential. Neither needs a quorum. The packager waits for an end
        that is up to 10 minutes ahead. A clip is at most 15 minutes long, and a packager has at most 16 under way, of which 8 are one user's.
      x-role: operator
      parameters:
        - {name: start, in: query, required: true, description: RFC 3339 or POSIX seconds, schema: {type: string}}
        - {name: end, in: query, required: true, description: RFC 3339 or POSIX seconds, schema: {type: string}}
        - {name: video, in: query, description: A track's name. The default has the highest bitrate., schema: {type: string}}
        - {name: audio, in: query, explode: false, description: Tracks' names. The default is all of them., schema: {type: array, items: {type: string}}}
        - {name: mixed_layouts, in: query, description: Allow changes of the sound's layout that browsers cannot play., schema: {type: boolean}}
        - {name: doubted, in: query, description: Fill gaps that have no other late copy from an encoder whose clock seemed slow., schema: {type: boolean}}
      responses:
        "200":
          description: The file, from a packager
          headers:
            Lockstep-Clip: {description: "JSON with the file's tracks, start, end, bytes, gaps and late copies", schema: {type: string}}
          content: {video/mp4: {}}
        "307": {description: Ask the packager in Location.}
        "410": {description: Part of the range has expired or has been taken down.}
        "422": {description: "The range is too long, too far ahead or all gaps; or a track is unknown or changes its codec or layout."}
        "504": {description: The end is overdue and the channel has listed nothing for 30 s.}
        <<: *failures

  /v1/ladders:
    get:
      summary: Read every ladder.
      x-role: reader
      responses: *done

  /v1/ladders/{name}:
    parameters: [*name]
    get:
      summary: Read a ladder's tracks.
      x-role: reader
      responses: &ladder
        "200": &ladderTracks
          description: The tracks
          headers: *etag
          content: &ladderBody {application/json: {schema: {$ref: "#/components/schemas/Ladder"}}}
        <<: *failures
    put:
      summary: Create or replace a ladder. Active channels that name it change with it, which is refused for any that has started.
      x-role: operator
      parameters: *conditional
      requestBody: {required: true, content: *ladderBody}
      responses: {"201": *ladderTracks, <<: *ladder}
    delete:
      summary: Delete a ladder that no active channel names. Archived channels keep their copies.
      x-role: operator
      parameters: *conditional
      responses: *done

  /v1/nodes:
    get:
      summary: Read every node, by name.
      x-role: reader
      responses: *done
    patch:
      summary: Add, change or remove several nodes in one commit, as a new group needs. The body has a merge patch or null for each, by name.
      x-role: admin
      parameters: *conditional
      requestBody: *patch
      responses: *done

  /v1/nodes/{name}:
    parameters: [*name]
    get:
      summary: Read a node.
      x-role: reader
      responses: &node
        "200": &nodeKeys
          description: The node's keys
          headers: *etag
          content: &nodeBody {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        <<: *failures
    put:
      summary: Add or replace a node.
      x-role: admin
      parameters: *conditional
      requestBody: {required: true, content: *nodeBody}
      responses: {"201": *nodeKeys, <<: *node}
    patch:
      summary: Change a node by a JSON merge patch.
      x-role: admin
      parameters: *conditional
      requestBody: *patch
      responses: *node
    delete:
      summary: Remove a node.
      x-role: admin
      parameters: *conditional
      responses: *done

  /v1/sites/{name}:
    parameters: [*name]
    get:
      summary: Read a site's own keys.
      x-role: reader
      responses: *done
    patch:
      summary: Change a site's own keys. An operator may change only drain_from.
      x-role: operator
      parameters: *conditional
      requestBody: *patch
      responses: *done

  /v1/regions/{name}:
    parameters: [*name]
    get:
      summary: Read a region's own keys.
      x-role: reader
      responses: *done
    patch:
      summary: Change a region's url or archive. Regions are added and removed by applying a file.
      x-role: admin
      parameters: *conditional
      requestBody: *patch
      responses: *done

  /v1/settings:
    get:
      summary: Read the cluster's settings that have been given, such as retention.
      x-role: reader
      responses: *done
    patch:
      summary: Change the cluster's settings.
      x-role: admin
      parameters: *conditional
      requestBody: *patch
      responses: *done

  /v1/webhooks:
    get:
      summary: >
        List the `webhooks` that the settings name, each with its `name`, how many events are `waiting`, the time of the `oldest`, and how many
        were `dropped`. A webhook is sent a POST with the schema Events.
      x-role: reader
      responses: *done

  /v1/catalog:
    get:
      summary: Read the archives' catalog, with one channel's record.
      x-role: reader
      parameters: [&ofChannel {name: channel, in: query, schema: {type: string}}]
      responses: *done
    post:
      summary: >
        Give the catalog one command. confirm {region, channel, serial} ends the notices up to that serial.
        abandon {region, channel, before} gives up what is missing before a time in POSIX milliseconds, or with {missing: [from, until, ...]} only those ranges.
        suspend {on} stops or resumes all deleting, which stops by itself after an import or a recovery.
      x-role: admin
      parameters: *conditional
      requestBody: *object
      responses: *done

  /v1/revocations:
    get:
      summary: List the users that have been revoked.
      x-role: reader
      responses: *done

  /v1/revocations/{name}:
    parameters: [*name]
    put:
      summary: Revoke a user for good.
      x-role: admin
      parameters: *conditional
      responses: *made

  /v1/apply:
    post:
      summary: >
        Change what differs between a file and the one that was last applied. base is the file from which it was made.
        For a file that was made from an export, give the export's header as origin. Only what differs from that export is then changed.
        A key that the API or another file has changed too is 409, unless force is set. Unless the file is an export, force also restores
        the file's other keys, but for times, retentions and what the API has added. The answer lists as drift the keys in which the plan still differs.
      x-role: operator
      parameters: *conditional
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [file]
              properties: {file: &file {$ref: "#/components/schemas/File"}, base: *file, base_is_export: {type: boolean}, force: {type: boolean}, origin: {type: object}}
      responses: *steps

  /v1/export:
    get:
      summary: Read the whole plan at one revision. It has the archived channels that the last applied file has, or with archived all.
      x-role: reader
      parameters: [{name: archived, in: query, schema: {type: boolean}}]
      responses:
        "200": {description: The plan, content: {application/json: {schema: {type: object, properties: {revision: {type: integer}, file: *file, header: {type: object}}}}}}
        <<: *failures

  /v1/history:
    get:
      summary: List who changed what and when, oldest first. A page does not end inside a revision.
      x-role: reader
      parameters:
        - *ofChannel
        - {name: ladder, in: query, schema: {type: string}}
        - {name: node, in: query, schema: {type: string}}
        - {name: after, in: query, description: A revision, schema: {type: integer}}
        - {name: last, in: query, description: Leave out all but so many of the newest changes, schema: {type: integer}}
        - *limit
      responses:
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        <<: *failures

  /v1/nodes/{name}/release:
    parameters: [*name]
    post:
      summary: Say for a dead store or encoder that it holds nothing more of the channels that it has lost. Old slots then stop waiting for it.
      x-role: admin
      parameters: *conditional
      responses:
        "200": {description: The channels, content: {application/json: {schema: {type: object, properties: {channels: {type: array, items: {type: string}}}}}}}

  /v1/load:
    get:
      summary: >
        List each store, encoder and packager under `nodes`, with its `channels`, those `on_air`, its `cores`, `busy_cores` and `booked_cores`,
        its `disk` and `booked_disk` in bytes, the share of the time that it is `stalled` and that a store is `locked`, and any `trouble`. Its `forecast` has each day on which a `place` is short of a `role`: `from` when,
        its `peak`, how many nodes it `has` and `needs`, and the peak's `booked_cores` and `booked_disk`. A booking over 6 hours ahead is accepted
        though there is no room, and its answer then has the header Lockstep-Forecast. It is this member's own view, and needs no quorum.
      x-role: reader
      responses: *done

  /v1/openapi.json:
    get:
      summary: Read this description. It needs no quorum.
      x-role: reader
      responses: *done

components:
  securitySchemes:
    certificate: {type: mutualTLS, description: "A user's credential, from `lockstep certs user`"}
  responses:
    Refused:
      description: >
        Nothing has changed. 400: the request is malformed. 403: the role may not. 404: there is no such thing. 409: it collides with
        another change. 412: the ETag is stale. 413: the body is too large. 422: the plan's rules refuse it. 429: too many calls.
      content: &failure {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}, members: {type: array, items: {type: string}}}}}}
    Unknown:
      description: No quorum answered within 5 s. A change may yet be made, and is safe to repeat.
      content: *failure
  schemas:
    Stage:
      description: An archived channel has ended, and only the archives still have it.
      enum: [active, archived]
    State:
      description: A channel is waiting from its start until its input has come and its first segment is decided.
      enum: [booked, waiting, on_air, ended, recorded]
    ChannelState:
      type: object
      required: [state, health, problems]
      properties:
        state: {$ref: "#/components/schemas/State"}
        start: {<<: *time, description: It is left out until a push has started a channel that waits for one.}
        end: *time
        input: {enum: [up, down], description: It is left out until a feed has come, and after the end.}
        input_since: *time
        health: {enum: [ok, degraded, failing], description: Viewers notice only the last.}
        problems: {type: array, items: {type: string}}
    Events:
      type: object
      description: The body of a webhook's request, which is signed as the Standard Webhooks specification has it.
      properties:
        events:
          type: array
          maxItems: 200
          items:
            type: object
            required: [id, type, channel, time, start]
            properties:
              id: {type: string, description: It is the same if the event is sent again.}
              type: {enum: [input_up, input_down, on_air, ended, recorded]}
              channel: {type: string}
              time: *time
              start: *time
              end: *time
              detail: {type: string, description: Why the input is down.}
    Channel:
      type: object
      description: The keys that a channel has in a cluster file. These are the usual ones.
      required: [ladder]
      properties:
        name: {type: string}
        ladder: {type: string}
        start: {<<: *time, description: Without it a new channel starts with the first segment that is 1 s or more ahead.}
        end: {<<: *time, description: Without it the end is open.}
        start_with_push: {type: boolean, description: The channel starts with the first push after its start. The cluster then moves its start, and takes this key out.}
        end_after_silence: {type: string, example: 10m, description: The cluster ends the channel once its feed has been silent for so long.}
        group: {type: string, description: Without it a new channel goes to the least busy group that has room and can receive its feed.}
        segment: &exact {type: [number, string], examples: [2, 1/2]}
        part: *exact
        external: {type: boolean}
        slate: {type: boolean}
        slate_picture: {type: string, description: "The slate's picture, as `lockstep channel slate --print` codes it."}
        thumbnails: {oneOf: [{type: boolean}, {type: string, enum: [clear]}], description: "A protected channel must say `clear`, since thumbnails are never encrypted."}
        priority: {type: integer, minimum: -1000000, maximum: 1000000, description: Under overload the channels with a higher one stay on time.}
        wait_for_encoder: {type: string, example: 3m, description: How long a segment that no site has waits for silent encoders before it is a gap. By default it does not wait.}
        trails: {type: string, example: 14s, description: How far a track of an outside encoder may trail the others from its start.}
        rebooked: {type: integer, minimum: 0, description: The cluster counts it up when a booking puts another track in the place of one that its changes added.}
        feed: {type: object}
        changes: {type: array, items: {type: object}}
        moves: {type: array, items: {type: object}}
        archive_retention: *duration
        holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        protect: {type: object, required: [keys], description: It is fixed when the channel is created., properties: {keys: {type: string}, rotate: *duration}}
        blackouts: {type: array, items: {$ref: "#/components/schemas/Blackout"}}
    Blackout:
      type: object
      properties:
        from: {<<: *time, description: Without it the blackout starts at once.}
        until: {<<: *time, description: Without it the end is open.}
        outputs: {type: array, items: {type: string}, description: Without it every output has the slate.}
    Hold:
      type: object
      required: [from]
      properties: {from: *time, until: *time}
    Channels:
      type: object
      properties:
        next: {type: string}
        channels:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              stage: {$ref: "#/components/schemas/Stage"}
              state: {$ref: "#/components/schemas/State"}
              group: {type: string}
              start: *time
              end: *time
              etag: {type: string}
              keys: {$ref: "#/components/schemas/Channel"}
    Ladder:
      type: array
      minItems: 1
      maxItems: 16
      items: {type: object, required: [name, kind], description: The keys that a track has in a cluster file}
    Node:
      type: object
      description: The keys that a node has in a cluster file, without its host's own (listen, data, max_disk, cache, viewer_cert, viewer_key, push_cert and push_key).
      required: [role, address]
      properties:
        role: {enum: [store, packager, encoder, source]}
        site: {type: string, description: Of a store or an encoder}
        region: {type: string, description: Of a packager}
        address: {type: string}
    File:
      type: object
      description: A cluster file in parts, without any host's own settings
      required: [topology]
      properties:
        topology: {type: object, description: "The file's settings, source, sites and regions"}
        ladders: {type: object, additionalProperties: {$ref: "#/components/schemas/Ladder"}}
        channels: {type: object, additionalProperties: {$ref: "#/components/schemas/Channel"}}
        revoked: {type: array, items: {type: string}}
    Steps:
      type: object
      properties:
        count: {type: integer}
        steps:
          type: array
          description: The first 100
          items: {type: object, properties: {action: {type: string}, kind: {type: string}, name: {type: string}}}
    History:
      type: object
      properties:
        next: {type: integer}
        changes:
          type: array
          items:
            type: object
            required: [revision, time, who, action, kind]
            properties:
              revision: {type: integer}
              time: *time
              who: {type: string}
              action: {type: string, examples: [create, change, delete, archive, takedown, cue, recall, revoke, adopt, lose, reassign, tidy, release]}
              kind: {type: string, examples: [channel, ladder, node, site, region, settings, user, archive]}
              name: {type: string}
              change: {description: "The new value, or a merge patch from the old one"}
