openapi: 3.1.0
info:
  title: Vikela device API
  version: "1"
  description: The interface between an app and the device on the same handset.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: .
security:
  - token: []
paths:
  /v1/messages:
    post:
      operationId: sendMessage
      summary: Save a note. The answer follows the fsync.
      parameters:
        - name: Idempotency-Key
          in: header
          description: A repeat returns the first answer and saves nothing. A different note gets 409 with the code idempotency_conflict.
          schema: {type: string, maxLength: 255}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [destination, body_base64]
              additionalProperties: false
              properties:
                destination: {type: string, description: A device or facility id of the roster}
                body_base64: {type: string, contentEncoding: base64, description: At most 65536 bytes decoded}
                priority: {enum: [urgent, routine], default: routine}
                ttl_s: {type: number, exclusiveMinimum: 0, maximum: 31536000, description: "Default: 3 days if urgent, otherwise 7"}
                content_type: {type: string, maxLength: 2560}
                author: {type: string, maxLength: 100, description: "Who wrote the note, if not the device's owner"}
                in_reply_to: {type: string, description: The message_id of a note in this device's inbox or outbox}
                copy_to: {type: string, description: "A second destination, whose own note is saved in the same commit. Not with resend_of or corrects"}
                resend_of: {type: string, description: "The message_id of a sent note that this one replaces, at most once. Its author, in_reply_to and attachments apply unless the request has its own"}
                corrects: {type: string, description: "The message_id of a sent note that this one replaces, with its resends and other corrections. Those can then not be sent again. Not with resend_of, which inherits it. A correction of an urgent note is urgent. If that note is valid only at another destination, the answer is 409 other_destination"}
                attachments:
                  type: array
                  maxItems: 32
                  description: At most 4194304 bytes in all. They are saved with the note, and travel after it
                  items:
                    type: object
                    required: [name, body_base64]
                    additionalProperties: false
                    properties:
                      name: {type: string, minLength: 1, maxLength: 255, description: Unique within the note}
                      content_type: {type: string, maxLength: 127}
                      body_base64: {type: string, contentEncoding: base64, description: At most 1048576 bytes decoded}
      responses:
        "201":
          description: Saved
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listOutbox
      summary: List sent notes, oldest first.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
        - {name: state, in: query, schema: {$ref: "#/components/schemas/MessageState"}}
        - {name: overdue, in: query, description: "Only overdue notes, and urgent ones with loss_suspected", schema: {type: boolean}}
        - {name: follow_up, in: query, description: Only notes with a follow_up_date, schema: {type: boolean}}
        - {name: q, in: query, description: "Words that the note or its destination must have, as in the inbox's search", schema: {type: string}}
      responses:
        "200":
          description: The outbox
          content:
            application/json:
              schema:
                type: object
                required: [device_incarnation, last_index, messages]
                properties:
                  program_id: {type: string}
                  device_id: {type: string}
                  after: {type: integer}
                  device_incarnation: {type: integer}
                  last_index: {type: integer}
                  messages: {type: array, items: {$ref: "#/components/schemas/Message"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}:
    delete:
      operationId: deleteMessage
      summary: Erase a sent note's body and attachments, and remove it from the list. A note in state saved, or a delivered one with a saved attachment, gets 409.
      parameters:
        - {name: message_id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: Erased}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getMessage
      summary: Get a sent note. wait_s waits while it is saved.
      parameters:
        - $ref: "#/components/parameters/MessageId"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: The note
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: markMessage
      summary: Record that a person has dismissed the warning about a sent note or done its follow-up, or undo that.
      parameters:
        - $ref: "#/components/parameters/MessageId"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              additionalProperties: false
              properties:
                dismissed: {type: boolean}
                followed_up: {type: boolean, description: Applies to the follow-ups that the note has now}
      responses:
        "200":
          description: The note
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}/answers:
    get:
      operationId: getSentAnswers
      summary: Get the questions and answers of a sent ODK submission; 404 for any other note.
      parameters:
        - $ref: "#/components/parameters/MessageId"
        - $ref: "#/components/parameters/Language"
      responses:
        "200": {$ref: "#/components/responses/Answers"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}/cancel:
    post:
      operationId: cancelMessage
      summary: Cancel a cancellable note; any other gets 409. A repeat changes nothing.
      parameters:
        - $ref: "#/components/parameters/MessageId"
      responses:
        "200":
          description: The cancelled note
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}/retract:
    post:
      operationId: retractMessage
      summary: Send a retraction of a sent note. A cancelled note or a retraction gets 409. A repeat changes nothing.
      parameters:
        - $ref: "#/components/parameters/MessageId"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reason: {type: string, description: "The retraction's body, at most 65536 bytes"}
                author: {type: string, maxLength: 100}
      responses:
        "200":
          description: The retracted note
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/answers:
    get:
      operationId: getReceivedAnswers
      summary: Get the questions and answers of a received ODK submission; 404 for any other note.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/Language"
      responses:
        "200": {$ref: "#/components/responses/Answers"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/conversations/{message_id}:
    get:
      operationId: getConversation
      summary: List the notes on this device of the conversation that has this note, oldest first.
      parameters:
        - $ref: "#/components/parameters/MessageId"
      responses:
        "200":
          description: Inbox entries, outbox entries and other members' replies, each with its direction
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries:
                    type: array
                    items:
                      anyOf:
                        - $ref: "#/components/schemas/InboxEntry"
                        - $ref: "#/components/schemas/Message"
                        - $ref: "#/components/schemas/MemberReply"
        default: {$ref: "#/components/responses/Problem"}
  /v1/attachments/{attachment_id}/content:
    get:
      operationId: getAttachmentContent
      summary: Get the verified bytes of an attachment. Take the path from its content_path.
      security:
        - token: []
        - contentKey: []
      parameters:
        - {name: attachment_id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: A download, unless it is an image, audio or video that cannot run a script
          content: {"*/*": {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox:
    get:
      operationId: readInbox
      summary: Read the append-only inbox. wait_s waits for a first entry.
      parameters:
        - $ref: "#/components/parameters/After"
        - name: after_epoch
          in: query
          description: The device_epoch of entry "after". If the inbox lacks that entry, it is listed from the start.
          schema: {type: integer, minimum: 0}
        - name: acknowledge
          in: query
          description: With after_epoch, the unread urgent notes up to "after" get the state handled, unless this is false or a forwarder is registered.
          schema: {type: boolean, default: true}
        - name: skipped
          in: query
          description: The client has skipped the entries up to this index, so they do not get the state handled.
          schema: {type: integer, minimum: 0, default: 0}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: Entries in index order
          content:
            application/json:
              schema:
                type: object
                required: [program_id, device_id, device_incarnation, after, last_index, entries]
                properties:
                  program_id: {type: string}
                  device_id: {type: string}
                  after: {type: integer, description: The index after which the list starts}
                  device_incarnation: {type: integer, description: Indexes may be reused when this changes}
                  last_index: {type: integer}
                  entries: {type: array, items: {$ref: "#/components/schemas/InboxEntry"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/waiting:
    get:
      operationId: listWaitingNotes
      summary: List the senders whose notes have arrived, but are held back behind an earlier one.
      responses:
        "200":
          description: Senders, those with the most urgent notes first
          content:
            application/json:
              schema:
                type: object
                required: [senders]
                properties:
                  senders:
                    type: array
                    items:
                      type: object
                      required: [sender, sender_name, note_count, urgent_count]
                      properties:
                        sender: {type: string}
                        sender_name: {type: string}
                        note_count: {type: integer, description: Includes the urgent notes}
                        urgent_count: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/overturned:
    get:
      operationId: listOverturnedNotes
      summary: List the notes about which a colleague's decision has reversed the one that this device showed.
      responses:
        "200":
          description: Their latest entries, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {type: object, required: [index], properties: {index: {type: integer}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/search:
    get:
      operationId: searchInbox
      summary: List the entries that match every filter, newest first. Deleted and replaced entries are left out.
      parameters:
        - {name: q, in: query, description: "Words that must all occur in the text, ODK answers, attachment names, sender or village, in any order, script, usual spelling or form of a phone number; or a message_id", schema: {type: string, maxLength: 256}}
        - {name: match, in: query, description: "patient: the patient of a submission has every word of q. content: the note itself has. sender: its sender's id, name or village has at least one", schema: {enum: [any, patient, content, sender], default: any}}
        - {name: unread, in: query, schema: {type: boolean}}
        - {name: priority, in: query, schema: {enum: [urgent, routine]}}
        - {name: answered, in: query, schema: {type: boolean}}
        - {name: forwarded, in: query, schema: {type: boolean}}
        - {name: undecided, in: query, description: "Quarantined and not rejected, or with a disputed retraction", schema: {type: boolean}}
        - {name: set_aside, in: query, schema: {type: boolean}}
        - {name: sender, in: query, description: A device id, schema: {type: string}}
        - {name: village, in: query, description: The sender's, schema: {type: string}}
        - {name: destination, in: query, description: This device's id or a facility's, schema: {type: string}}
        - {name: before, in: query, description: List only lower indexes, schema: {type: integer, minimum: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 50}}
      responses:
        "200":
          description: A page of entries, and the counts of the whole inbox
          content:
            application/json:
              schema:
                type: object
                required: [entries, next_before, unread_count, unread_urgent_count, set_aside_count]
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/InboxEntry"}}
                  next_before: {type: [integer, "null"], description: "The value of before for the next page, or null at the end. A page that takes long ends early, and may be empty"}
                  unread_count: {type: integer}
                  unread_urgent_count: {type: integer}
                  set_aside_count: {type: integer}
                  undecided_count: {type: integer}
                  archive_path: {type: string, description: "The path of the archive, with a key in place of the token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}:
    get:
      operationId: getInboxEntry
      summary: Get one entry.
      parameters:
        - $ref: "#/components/parameters/Index"
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: markInboxEntry
      summary: Change an entry's marks, unless it is deleted. The members of a facility share them.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
        - {name: message_id, in: query, description: "Fails with 404 unless the entry has it", schema: {type: string}}
        - {name: gap, in: query, description: "The client saw a gap. If a copy has repaired it since, the note stays unread, unanswered and unforwarded", schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                read: {type: boolean}
                answered: {type: boolean}
                forwarded: {type: boolean}
                possibly_forwarded: {const: true}
                handled: {const: true, description: "A records system has the note's text but not yet its attachments, so a later revocation does not quarantine it"}
                failing:
                  description: The error for which a forwarder is repeating the post; null, false, forwarded or set_aside removes the mark
                  type: [object, boolean, "null"]
                  required: [reason]
                  properties: {reason: {type: string}}
                set_aside:
                  description: Why a records system refused the entry; null or false removes the mark
                  type: [object, boolean, "null"]
                  required: [reason]
                  properties:
                    reason: {type: string, minLength: 1, maxLength: 1000}
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteInboxEntry
      summary: Erase a note and its attachments, on every member if it is a facility's. Its entry stays, as kind deleted.
      description: Answers 409 with the code original_incomplete, onward_incomplete, entry_repaired or repair_pending if that would lose the only copy of an attachment, a repaired note, or a note that a forwarder lacks.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
        - {name: message_id, in: query, description: Answer 404 unless the entry has this message_id. Required for a damaged entry that was repaired under its index, schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}}
      responses:
        "204": {description: Erased}
        default: {$ref: "#/components/responses/Problem"}
  /v1/archive:
    get:
      operationId: exportArchive
      summary: Stream a zip of all received and sent notes, as CSV, as JSON and as files. It is not encrypted.
      parameters:
        - {name: key, in: query, description: "From archive_path, in place of the token", schema: {type: string}}
        - {name: permit, in: query, description: "The programme's signature that vikela inbox --export --program-key sends to a revoked handset", schema: {type: string}}
      responses:
        "200":
          description: The archive
          content: {application/zip: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/forwarders:
    put:
      operationId: registerForwarder
      summary: Record how far a forwarder has got. Retention spares the later entries.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string, minLength: 1, maxLength: 128}
                after: {type: integer, minimum: 0, default: 0}
                only_submissions: {type: boolean, default: false, description: "It takes only ODK submissions, so the other members of a facility spare only those until they are marked forwarded"}
      responses:
        "204": {description: Registered}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeForwarders
      summary: State that no program forwards this inbox any more.
      responses:
        "204": {description: Removed}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/status:
    post:
      operationId: setInboxStatus
      summary: State what has become of a note. Its sender and the other members get the statement. Any state but handled marks the note read.
      description: An outcome that does not follow every valid one must name those in replaces, or gets 409 with the code status_conflict. A repeat adds nothing, and sends an undelivered outcome again.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
        - {name: message_id, in: query, description: "Fails with 404 unless the entry has it", schema: {type: string}}
        - {name: Idempotency-Key, in: header, description: A repeat adds nothing even if the first outcome has been corrected since, schema: {type: string, maxLength: 255}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              additionalProperties: false
              properties:
                state: {$ref: "#/components/schemas/ReferralState"}
                instructions: {type: string, maxLength: 1000, description: Only with an outcome}
                follow_up_date: {type: string, format: date, description: Only with an outcome}
                replaces: {type: array, items: {type: string}, description: "The status_id of each outcome that was wrong. With the state seen, no other outcome takes its place"}
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/onward:
    post:
      operationId: sendOnward
      summary: Send a received note on to another address, with its attachments and its origin, and state sent_onward.
      description: Attachments that arrive later, a retraction and a correction follow by themselves. A retracted or corrected note gets 409 with the code referral_changed.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
        - {name: message_id, in: query, description: "Fails with 404 unless the entry has it", schema: {type: string}}
        - {name: Idempotency-Key, in: header, description: A repeat returns the first answer and saves nothing, schema: {type: string, maxLength: 255}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [destination]
              additionalProperties: false
              properties:
                destination: {type: string, description: Neither the sender nor the destination of the received note}
                priority: {enum: [urgent, routine], description: "Default: that of the received note"}
                ttl_s: {type: number, exclusiveMinimum: 0, maximum: 31536000, description: "Default: 3 days if urgent, otherwise 7"}
                comment: {type: string, description: "It is saved in the same commit, as a reply to the onward note"}
                author: {type: string, maxLength: 100, description: Who wrote the comment}
      responses:
        "201":
          description: The onward note is saved
          content: {application/json: {schema: {$ref: "#/components/schemas/Message"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/accept:
    post:
      operationId: acceptInboxEntry
      summary: Accept a quarantined entry or retry a set-aside one, so that forwarders get it. It is appended again, unless no client has listed it as quarantined. A repeated call appends nothing.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
        - {name: retry, in: query, description: Refuse a quarantined entry with 409, schema: {type: boolean}}
      responses:
        "200":
          description: The note's latest entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/accept-retraction:
    post:
      operationId: acceptRetraction
      summary: Apply a disputed retraction. The index is that of the retracted note or of the retraction.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/reject-retraction:
    post:
      operationId: rejectRetraction
      summary: Reject a disputed retraction, so that its note is valid. The index is that of either.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/reject:
    post:
      operationId: rejectInboxEntry
      summary: Record that a quarantined note of a revoked handset is not genuine. It stays quarantined, and can still be accepted.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/{index}/dismiss-overturned:
    post:
      operationId: dismissOverturnedNote
      summary: Remove the note from this device's list of overturned decisions.
      parameters:
        - $ref: "#/components/parameters/Index"
        - $ref: "#/components/parameters/DeviceEpoch"
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/accept-notes:
    post:
      operationId: acceptNotes
      summary: Accept a sender's quarantined notes, oldest first, but no retraction.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SenderSelection"}}}
      responses:
        "200":
          description: The number of notes that were decided
          content: {application/json: {schema: {type: object, properties: {count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/reject-retractions:
    post:
      operationId: rejectRetractions
      summary: Reject a sender's disputed retractions.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SenderSelection"}}}
      responses:
        "200":
          description: The number of notes that were decided
          content: {application/json: {schema: {type: object, properties: {count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/messages/{message_id}:
    get:
      operationId: getInboxEntryById
      summary: Get the latest entry of a received note.
      parameters:
        - $ref: "#/components/parameters/MessageId"
        - {name: deleted, in: query, description: Also find a deleted note, schema: {type: boolean}}
      responses:
        "200":
          description: The entry
          content: {application/json: {schema: {$ref: "#/components/schemas/InboxEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: List the present state of the notes and gaps that are new or changed. wait_s waits for a change.
      parameters:
        - {name: cursor, in: query, description: "From the previous page. Without it, every note and gap is listed first", schema: {type: string}}
        - {name: limit, in: query, description: A page has at most this many entries, schema: {type: integer, minimum: 1, default: 256}}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: A page, which may be empty although has_more is true
          content:
            application/json:
              schema:
                type: object
                required: [cursor, restarted, has_more, entries]
                properties:
                  program_id: {type: string}
                  device_id: {type: string}
                  last_index: {type: integer, description: Of the inbox}
                  cursor: {type: string, description: Opaque}
                  restarted: {type: boolean, description: "A wipe, restore or damage has removed the given cursor, so every note and gap is listed again"}
                  has_more: {type: boolean}
                  entries: {type: array, items: {$ref: "#/components/schemas/InboxEntry"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files:
    post:
      operationId: publishFile
      summary: Publish the streamed body. The answer follows the fsync.
      description: >-
        An interrupted upload leaves nothing. The status is 409 for content that another handset ended, and
        400 for an unusable ODK form. A run with a file scale of N returns an upload unchanged, and accounts
        it as N times its size.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, maxLength: 255}}
        - {name: ttl_s, in: query, description: "Default: no expiry", schema: {type: number}}
        - {name: replaces, in: query, description: "The sha256 of any publisher's version to end, besides this device's under the same name. Answers 409 `title_replaced` if it already has a live successor under another name", schema: {type: string}}
        - {name: course, in: query, description: "Default: the previous version's", schema: {type: string, maxLength: 100}}
        - {name: language, in: query, description: "Default: the previous version's", schema: {type: string, maxLength: 100}}
        - {name: assigned_to, in: query, description: "everyone, or a JSON array of villages. Default: the previous version's", schema: {type: string}}
        - {name: reinstate, in: query, description: Publish content that was withdrawn or that another handset replaced, schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "201": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listFiles
      summary: List the catalog in natural order of course and name. Filters combine.
      parameters:
        - $ref: "#/components/parameters/TitleSearch"
        - $ref: "#/components/parameters/TitleCourse"
        - $ref: "#/components/parameters/TitleLanguage"
        - $ref: "#/components/parameters/TitleNew"
        - $ref: "#/components/parameters/TitleLocal"
        - $ref: "#/components/parameters/TitleCurrent"
        - $ref: "#/components/parameters/TitleSha256"
        - $ref: "#/components/parameters/TitleOffset"
        - $ref: "#/components/parameters/TitleLimit"
      responses:
        "200":
          description: Each name of each known title
          content:
            application/json:
              schema:
                type: object
                required: [files]
                properties:
                  files: {type: array, items: {$ref: "#/components/schemas/File"}}
                  match_count: {type: integer, description: Before offset and limit}
                  new_count: {type: integer, description: In the whole catalog}
                  courses: {type: array, items: {type: string}, description: Of all live titles}
                  languages: {type: array, items: {type: string}, description: Of all live titles}
                  export:
                    type: object
                    description: What an export with the same filters holds
                    properties:
                      path: {type: string, description: Exports with no Authorization header; append the filters}
                      title_count: {type: integer}
                      size_bytes: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files/{sha256}:
    parameters:
      - $ref: "#/components/parameters/Sha256"
    get:
      operationId: getFile
      summary: Get a title. wait_s waits while its request is open.
      parameters:
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateFile
      summary: Assign any publisher's title, or change the course or language of this device's.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                name: {type: string, description: "The name that gets course and language. Default: the main one"}
                course: {type: string}
                language: {type: string}
                assigned_to: {$ref: "#/components/schemas/Audience"}
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: withdrawFile
      summary: Withdraw any publisher's title.
      parameters:
        - {name: name, in: query, description: "Default: all its names", schema: {type: string}}
        - {name: if_current, in: query, description: "Answer 409 `title_replaced` if a live version has replaced it under this name", schema: {type: string}}
        - {name: reason, in: query, description: Shown to those who held it, schema: {type: string, maxLength: 500}}
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files/{sha256}/request:
    parameters:
      - $ref: "#/components/parameters/Sha256"
    put:
      operationId: requestFile
      summary: Request a file, even before its catalog entry has arrived.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ttl_s: {type: number, exclusiveMinimum: 0, default: 604800}
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelRequest
      summary: Cancel the request.
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files/{sha256}/content:
    get:
      operationId: getContent
      summary: Read verified content. The status is 409 until the file is whole.
      description: The Vikela-File-State header has the title's state.
      security:
        - token: []
        - contentKey: []
      parameters:
        - $ref: "#/components/parameters/Sha256"
        - {name: Range, in: header, description: One byte range, schema: {type: string}}
        - {name: If-Match, in: header, description: 412 unless it lists the quoted sha256, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses:
        "200": {description: The content, content: {"*/*": {}}}
        "206": {description: The range, content: {"*/*": {}}}
        "304": {description: If-None-Match lists the quoted sha256}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeContent
      summary: Delete this device's copy and cancel its request.
      description: >-
        A copy that may be the last stays as removal_pending; a request reverses that. The status is 409
        for a title that this device publishes, is assigned or keeps for ODK.
      parameters:
        - $ref: "#/components/parameters/Sha256"
      responses:
        "200": {$ref: "#/components/responses/File"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/library/seen:
    post:
      operationId: markTitlesSeen
      summary: Mark the matching titles as no longer new.
      parameters:
        - $ref: "#/components/parameters/TitleSearch"
        - $ref: "#/components/parameters/TitleCourse"
        - $ref: "#/components/parameters/TitleLanguage"
        - $ref: "#/components/parameters/TitleNew"
        - $ref: "#/components/parameters/TitleLocal"
        - $ref: "#/components/parameters/TitleCurrent"
        - $ref: "#/components/parameters/TitleSha256"
      responses:
        "200":
          description: How many were new
          content: {application/json: {schema: {type: object, properties: {marked_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/library/export:
    get:
      operationId: exportTitles
      summary: Stream the signed catalog and the matching whole, live titles. The status is 409 if there is none.
      security:
        - token: []
        - contentKey: []
      parameters:
        - $ref: "#/components/parameters/TitleSearch"
        - $ref: "#/components/parameters/TitleCourse"
        - $ref: "#/components/parameters/TitleLanguage"
        - $ref: "#/components/parameters/TitleNew"
        - $ref: "#/components/parameters/TitleLocal"
        - $ref: "#/components/parameters/TitleCurrent"
        - $ref: "#/components/parameters/TitleSha256"
        - $ref: "#/components/parameters/TitleOffset"
        - $ref: "#/components/parameters/TitleLimit"
      responses:
        "200": {description: A title file, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/library/import:
    post:
      operationId: importTitles
      summary: Verify and store a streamed title file. Repeating it is harmless.
      description: >-
        The status is 400 for a damaged file or another programme's, and 403 for a revoked exporter's.
        The intact titles stay.
      parameters:
        - {name: verified, in: query, description: "The SHA-256s that an import of this file reported as `verified`, separated by commas. They may evict their outdated versions.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The outcome of each title
          content:
            application/json:
              schema:
                type: object
                properties:
                  titles:
                    type: array
                    items:
                      type: object
                      properties:
                        sha256: {type: string}
                        name: {type: [string, "null"]}
                        outcome: {enum: [imported, present, incomplete, ended, no_space, unverified]}
                        verified: {const: true, description: "With no_space: it is intact, and fits in place of its outdated version"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/drafts:
    get:
      operationId: listDrafts
      summary: List the keys of the drafts.
      responses:
        "200": {$ref: "#/components/responses/DraftKeys"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/drafts/{key}:
    parameters:
      - {name: key, in: path, required: true, description: Stored unencrypted, schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}}
      - {name: writer, in: query, description: "Identifies one of several pages that edit a draft. A write or deletion then changes the draft only if its field writer has this value, or its field revision equals base_revision. Its field photos is stored under KEY.photos in the same commit, and stays if a write omits it", schema: {type: string}}
      - {name: base_revision, in: query, description: The revision that this writer loaded, schema: {type: string}}
      - {name: conflict_key, in: query, description: "Required in a PUT with writer, which saves under it if another writer has changed the draft. The answer has the key that was used, and whether the draft was created", schema: {type: string}}
    get:
      operationId: getDraft
      summary: Read a draft as it was saved.
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: saveDraft
      summary: Save any JSON object of up to 2 MiB. A device keeps up to 256 drafts.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteDraft
      summary: Erase a draft, if it exists.
      parameters:
        - {name: sent, in: query, description: "The draft became a note, and is erased with that note", schema: {type: boolean, default: false}}
      responses:
        "200": {$ref: "#/components/responses/Object"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/pin:
    get:
      operationId: getPin
      summary: Read the state of the lock. While it is locked, calls for data with the app token get 423.
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPin
      summary: Set or replace the PIN.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pin]
              properties:
                pin: {type: string, pattern: "^[0-9]{4,12}$"}
                current_pin: {type: string, description: Required with the app token if a PIN is set}
                idle_timeout_s: {type: integer, minimum: 1, maximum: 86400, description: "Default: unchanged, or 300"}
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removePin
      summary: Remove the PIN.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                current_pin: {type: string, description: Required with the app token if a PIN is set}
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/unlock:
    post:
      operationId: unlockApp
      summary: Unlock the app. A wrong PIN gets 403, and any guess during the delay gets 429 with Retry-After.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [pin]
              properties:
                pin: {type: string, description: "The PIN, or the programme's reset code, which removes it"}
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lock:
    post:
      operationId: lockApp
      summary: Lock the app now, if it has a PIN.
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/activity:
    post:
      operationId: recordActivity
      summary: Report the user's input, which restarts the idle timeout of an unlocked app.
      responses:
        "200": {$ref: "#/components/responses/Pin"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts:
    get:
      operationId: listAlerts
      summary: List this device's alerts and withdrawal notices, the latest first. A publisher sees every alert.
      description: With wait_s, the call waits until the list is not empty.
      parameters:
        - {name: unopened, in: query, description: Only those for this device that are neither opened nor expired, schema: {type: boolean}}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: The alerts
          content:
            application/json:
              schema:
                type: object
                required: [alerts]
                properties:
                  alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: sendAlert
      summary: Send an alert. Only a publisher may.
      parameters:
        - {name: Idempotency-Key, in: header, description: A repeat returns the first alert and sends nothing. A different alert gets 409., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text, assigned_to]
              properties:
                text: {type: string, minLength: 1, maxLength: 500}
                assigned_to: {$ref: "#/components/schemas/Audience"}
                ttl_s: {type: number, default: 1209600}
      responses:
        "201": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/{alert_id}:
    delete:
      operationId: withdrawAlert
      summary: Tell those who have an alert that it no longer applies. Any publisher may.
      parameters:
        - {name: alert_id, in: path, required: true, schema: {type: string}}
        - {name: reason, in: query, schema: {type: string, maxLength: 500}}
      responses:
        "200": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/{alert_id}/open:
    post:
      operationId: markAlertOpened
      summary: Record that the user has seen an alert.
      parameters:
        - {name: alert_id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/{alert_id}/ring:
    post:
      operationId: markAlertRung
      summary: Record that the user was notified of an alert, so that no other client rings.
      parameters:
        - {name: alert_id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rings:
    get:
      operationId: listRings
      summary: List the unopened alerts that have not rung, without their content. The PIN does not lock this call.
      responses:
        "200":
          description: The alerts that are due to ring
          content:
            application/json:
              schema:
                type: object
                required: [unopened_count, due]
                properties:
                  unopened_count: {type: integer, description: Includes the alerts that have rung}
                  unseen_count: {type: integer, description: The urgent notes that wait for a person}
                  last_unseen_index: {type: integer, description: "The inbox index of the latest of them, or 0"}
                  due:
                    type: array
                    items:
                      type: object
                      required: [alert_id, state]
                      properties:
                        alert_id: {type: string}
                        state: {enum: [active, withdrawn]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rings/{alert_id}:
    post:
      operationId: recordRing
      summary: As markAlertRung, but returns no content. The PIN does not lock this call.
      parameters:
        - {name: alert_id, in: path, required: true, schema: {type: string}}
      responses:
        "204": {description: The ring is recorded}
        default: {$ref: "#/components/responses/Problem"}
  /v1/handover:
    get:
      operationId: getHandover
      summary: Get the progress of the latest handover, and the devices nearby.
      responses:
        "200": {$ref: "#/components/responses/Handover"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: startHandover
      summary: Scan continuously for a minute and, with device_id, give that device the urgent notes, their predecessors and attachments. Replaces the latest handover. 409 if no urgent note is saved.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {device_id: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Handover"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelHandover
      summary: Stop the scan and the handover. The taker keeps the copies that it has.
      responses:
        "200": {$ref: "#/components/responses/Handover"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}/export:
    post:
      operationId: exportNote
      summary: Prepare a sealed file with a saved note, its pending predecessors and their attachments. Each spends one token at its first export; 409 if a note has none to spare, unless it is from before a restore.
      parameters:
        - $ref: "#/components/parameters/MessageId"
      responses:
        "200":
          description: The file
          content:
            application/json:
              schema:
                type: object
                required: [name, note_count, attachments_complete, content_path]
                properties:
                  name: {type: string}
                  note_count: {type: integer}
                  attachments_complete: {type: boolean, description: False if a part of an attachment had no spare token}
                  content_path: {type: string, description: "The path of the file, with a key for it alone"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/messages/{message_id}/export/content:
    get:
      operationId: getNoteFile
      summary: Download the file of an exported note; 409 before the export, or once the note has an outcome.
      security: [{token: []}, {contentKey: []}]
      parameters:
        - $ref: "#/components/parameters/MessageId"
      responses:
        "200": {description: The sealed file, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inbox/import:
    post:
      operationId: importNoteFile
      summary: Import a note file. 403 if it is for another destination; 400 if it is damaged, in which case intact notes before the damage stay imported.
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The result
          content:
            application/json:
              schema:
                type: object
                required: [message_id, outcome, sender, imported_count]
                properties:
                  message_id: {type: string, description: "The exported note, which is the file's last"}
                  outcome: {enum: [imported, duplicate, expired, undeliverable], description: "That note is new; had arrived before; has a gap in its position; was sealed before this device's reset"}
                  sender: {type: string}
                  sender_name: {type: string}
                  imported_count: {type: integer, description: The notes that are new in the inbox}
                  attachments_refused: {type: boolean, description: The flash had no space for an attachment}
        default: {$ref: "#/components/responses/Problem"}
  /v1/trips:
    get:
      operationId: listTrips
      summary: List the declared trips. A trip ends by itself 8 hours after its departure.
      responses:
        "200": {$ref: "#/components/responses/Trips"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: declareTrip
      summary: Declare a trip, replacing any earlier one to the same village.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [village]
              properties:
                village: {type: string, description: A village of the roster}
                departure_in_s: {type: number, minimum: 0, maximum: 2592000, default: 0}
      responses:
        "200": {$ref: "#/components/responses/Trips"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelTrip
      summary: Cancel the trip to a village.
      parameters:
        - {name: village, in: query, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Trips"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/data-budget:
    put:
      operationId: setDataBudget
      summary: Set how much mobile data this device may use in 30 days, in place of the programme's limit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [megabytes]
              properties:
                megabytes: {type: integer, minimum: 0, maximum: 1000000, description: With 0 it uses no billed network}
      responses:
        "200": {$ref: "#/components/responses/Uplink"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: resetDataBudget
      summary: Return to the programme's limit on mobile data.
      responses:
        "200": {$ref: "#/components/responses/Uplink"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet:
    get:
      operationId: getFleet
      summary: List each village and device with its latest report, the worst first. 409 unless this device is headquarters.
      parameters:
        - $ref: "#/components/parameters/FleetVillage"
        - $ref: "#/components/parameters/FleetAssignment"
        - $ref: "#/components/parameters/FleetThreshold"
      responses:
        "200":
          description: The fleet. A value that is not known is omitted.
          content:
            application/json:
              schema:
                type: object
                required: [headquarters, threshold_s, csv_path, villages, assignments, devices]
                properties:
                  headquarters: {type: string}
                  threshold_s: {type: integer}
                  csv_path: {type: string, description: Needs no token}
                  roster_conflicts: {$ref: "#/components/schemas/RosterConflicts"}
                  villages: {type: array, items: {$ref: "#/components/schemas/FleetVillage"}}
                  assignments: {type: array, items: {$ref: "#/components/schemas/FleetAssignment"}}
                  devices: {type: array, items: {$ref: "#/components/schemas/FleetDevice"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/csv:
    get:
      operationId: exportFleet
      summary: Get the devices of getFleet as CSV for a spreadsheet.
      parameters:
        - $ref: "#/components/parameters/FleetVillage"
        - $ref: "#/components/parameters/FleetAssignment"
        - $ref: "#/components/parameters/FleetThreshold"
        - {name: key, in: query, description: "From csv_path, in place of the token", schema: {type: string}}
      responses:
        "200":
          description: One row for each device
          content: {text/csv: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/referrals:
    get:
      operationId: getReferrals
      summary: Count the urgent referrals of each village by month, the latest first. 409 unless this device is headquarters.
      parameters:
        - $ref: "#/components/parameters/FleetVillage"
        - {name: month, in: query, description: "Such as 2027-03. Default: every month since the first referral", schema: {type: string}}
      responses:
        "200":
          description: The monthly figure
          content:
            application/json:
              schema:
                type: object
                required: [csv_path, months]
                properties:
                  csv_path: {type: string, description: Needs no token}
                  months:
                    type: array
                    items:
                      type: object
                      required: [month, villages]
                      properties:
                        month: {type: string}
                        total: {$ref: "#/components/schemas/ReferralRow"}
                        villages: {type: array, items: {$ref: "#/components/schemas/ReferralRow"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/referrals/csv:
    get:
      operationId: exportReferrals
      summary: Get the villages of getReferrals as CSV for a spreadsheet.
      parameters:
        - $ref: "#/components/parameters/FleetVillage"
        - {name: month, in: query, schema: {type: string}}
        - {name: key, in: query, description: "From csv_path, in place of the token", schema: {type: string}}
      responses:
        "200":
          description: One row for each month and village
          content: {text/csv: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/damage:
    get:
      operationId: listDamage
      summary: List the items that flash damage has affected, at most 1,000 a call.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: Entries in index order
          content:
            application/json:
              schema:
                type: object
                required: [last_index, entries]
                properties:
                  last_index: {type: integer}
                  entries: {type: array, items: {$ref: "#/components/schemas/DamageEntry"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the battery, storage, queues and predicted contacts.
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roster:
    get:
      operationId: getRoster
      summary: List the programme's devices and facilities.
      responses:
        "200": {$ref: "#/components/responses/Roster"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: importRoster
      summary: Merge a signed roster.bin. Its new entries spread at contacts.
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200": {$ref: "#/components/responses/Roster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roster/entries:
    get:
      operationId: listRosterEntries
      summary: List the next 100 signed entries, from which a laptop gets what it lacks.
      parameters:
        - {name: after, in: query, description: How many entries to skip, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200":
          description: The entries in base64, in this device's order
          content: {application/json: {schema: {type: object, required: [entries], properties: {entries: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roster/invitations/{key_id}:
    parameters:
      - {name: key_id, in: path, required: true, description: "The id of a laptop's key", schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    get:
      operationId: getInvitations
      summary: Get the encrypted invitations that `vikela program push` has left on this device.
      responses:
        "200":
          description: The data in base64, which is empty if there are none. `current` is false if the device was restored since it got them.
          content: {application/json: {schema: {type: object, required: [digest, data], properties: {digest: {type: string}, current: {type: boolean}, data: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: replaceInvitations
      summary: Replace them with up to 6 MiB, or get 409 if their digest is no longer `replaces`.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [data, replaces], properties: {data: {type: string}, replaces: {type: string}}}}}
      responses:
        "200":
          description: The new digest
          content: {application/json: {schema: {type: object, required: [digest], properties: {digest: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/changes:
    get:
      operationId: listCatalogChanges
      summary: List one publisher's catalog entries, or else all suspended ones, in their order of arrival.
      parameters:
        - {name: publisher, in: query, description: A device id, schema: {type: string}}
      responses:
        "200":
          description: The entries from which `vikela program cut` chooses
          content:
            application/json:
              schema:
                type: object
                required: [catalog_confirmed, catalog_empty, changes]
                properties:
                  catalog_confirmed: {type: boolean, description: False while a restored device may lack entries that it had}
                  catalog_empty: {type: boolean}
                  changes:
                    type: array
                    items:
                      type: object
                      required: [publisher, handset, hash, kind, label, suspended]
                      properties:
                        publisher: {type: string}
                        handset: {type: integer, description: "Which of the publisher's handsets signed it, from 1"}
                        hash: {type: string, description: By which a cut names it}
                        kind: {enum: [publish, replace, withdraw, assign, alert, withdraw_alert, unknown]}
                        label: {type: string, description: "The title's name or the alert's text"}
                        sha256: {type: [string, "null"]}
                        age_s: {type: [integer, "null"], description: The estimated time since it arrived; null if an earlier release stored it}
                        min_age_ms: {type: [integer, "null"], description: A lower bound of that time}
                        suspended: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get the status in Prometheus's text format.
      responses:
        "200": {description: The metrics, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    contentKey: {type: apiKey, in: query, name: key, description: From the content_path of one file or attachment}
  parameters:
    FleetVillage: {name: village, in: query, description: Only this village, schema: {type: string}}
    FleetAssignment: {name: assignment, in: query, description: "An id, SHA-256 or label. Its audience's devices get received and opened.", schema: {type: string}}
    FleetThreshold: {name: threshold_s, in: query, description: How much longer than is usual for its village a silence may be, schema: {type: number, minimum: 0, default: 259200}}
    After: {name: after, in: query, schema: {type: integer, minimum: 0, default: 0}}
    Index: {name: index, in: path, required: true, schema: {type: integer, minimum: 1}}
    Language: {name: language, in: query, description: "One of the form's languages, or its code. Default: the form's default", schema: {type: string}}
    MessageId: {name: message_id, in: path, required: true, schema: {type: string}}
    DeviceEpoch: {name: device_epoch, in: query, description: Answer 404 unless the entry has this device_epoch, schema: {type: integer, minimum: 0}}
    Limit: {name: limit, in: query, description: "Default: no limit", schema: {type: integer, minimum: 1}}
    Wait: {name: wait_s, in: query, description: Long poll for up to 300 seconds, schema: {type: number, minimum: 0}}
    TitleSearch: {name: q, in: query, description: "Words of the name or course, matched as in an inbox search", schema: {type: string, maxLength: 256}}
    TitleCourse: {name: course, in: query, schema: {type: string}}
    TitleLanguage: {name: language, in: query, schema: {type: string}}
    TitleNew: {name: new, in: query, schema: {type: boolean}}
    TitleLocal: {name: local, in: query, description: "Whole on this device", schema: {type: boolean}}
    TitleCurrent: {name: current, in: query, description: "Live or outdated, or its request is open or has failed", schema: {type: boolean}}
    TitleSha256: {name: sha256, in: query, schema: {type: string}}
    TitleOffset: {name: offset, in: query, schema: {type: integer, minimum: 0}}
    TitleLimit: {name: limit, in: query, description: "Default: all", schema: {type: integer, minimum: 0}}
    Sha256: {name: sha256, in: path, required: true, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
  responses:
    File:
      description: The title
      content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}
    Answers:
      description: The answered questions, in the submission's order
      content:
        application/json:
          schema:
            type: object
            required: [form_title, answers]
            properties:
              form_title: {type: string}
              form_available: {type: boolean, description: "False if the device lacks the version that was filled in. Labels are then element names, and values are raw"}
              form_withdrawal:
                type: object
                description: Present once this device knows that the submission's form was withdrawn
                required: [publisher, reason]
                properties:
                  publisher: {type: string}
                  reason: {type: string}
              patient: {type: string, description: "The field vikela_patient, or one with a usual name for a patient, or else instance_name"}
              instance_name: {type: string, description: "The submission's meta/instanceName"}
              is_correction: {const: true, description: "It is an edit of an earlier submission, even if the note has no `corrects`"}
              version_matches: {type: boolean, description: Equals form_available}
              languages: {type: array, items: {type: string}}
              answers:
                type: array
                items:
                  type: object
                  required: [label, depth]
                  properties:
                    label: {type: string}
                    depth: {type: integer, description: The number of headings above it}
                    value: {type: string, description: "The answer, with the labels of its choices. A heading has none"}
                    raw_value: {type: [string, "null"], description: The answer as it was submitted}
                    metadata: {const: true, description: "The client filled it in, as it does start, end and deviceid"}
                    attachment: {type: string, description: The name of the attachment that is the answer}
    Object:
      description: The draft; after a change, an empty object
      content: {application/json: {schema: {type: object}}}
    DraftKeys:
      description: The keys in order
      content:
        application/json:
          schema: {type: object, required: [keys], properties: {keys: {type: array, items: {type: string}}}}
    Pin:
      description: The state of the lock
      content:
        application/json:
          schema:
            type: object
            required: [set, locked, idle_timeout_s, retry_after_s, app_token]
            properties:
              set: {type: boolean}
              locked: {type: boolean}
              idle_timeout_s: {type: integer}
              retry_after_s: {type: integer, description: The time until the next guess is accepted}
              app_token: {type: string, description: The bearer token that the PIN restricts}
              reset_challenge: {type: string, description: The number from which the programme computes a reset code}
    Alert:
      description: The alert
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Alert"}
    Handover:
      description: The latest handover since the device started. The counts are absent in state idle.
      content:
        application/json:
          schema:
            type: object
            required: [state, urgent_count, scan_remaining_s, neighbors]
            properties:
              state: {enum: [idle, connecting, transferring, complete, incomplete]}
              reason: {enum: [not_found, interrupted, refused, low_battery, copy_limit], description: "Why the taker lacks a note or, if it has all notes, an attachment"}
              urgent_count: {type: integer, description: "The urgent notes in state saved, which a new handover would offer"}
              scan_remaining_s: {type: integer}
              neighbors: {type: array, items: {$ref: "#/components/schemas/Member"}}
              taker: {$ref: "#/components/schemas/Member"}
              note_count: {type: integer}
              confirmed_count: {type: integer, description: The notes that the taker has confirmed as stored}
              delivered_count: {type: integer, description: The other notes whose receipt has arrived meanwhile}
              attachment_bytes: {type: integer}
              pending_attachment_bytes: {type: integer}
    Uplink:
      description: The uplinks after the change
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Uplink"}
    Trips:
      description: The declared trips, by departure
      content:
        application/json:
          schema:
            type: object
            required: [trips]
            properties:
              trips:
                type: array
                items:
                  type: object
                  required: [village, departure_in_s]
                  properties:
                    village: {type: string}
                    departure_in_s: {type: integer, description: Negative after the departure}
                    relay: {$ref: "#/components/schemas/Member", description: "The village's relay, which the traveller should pass as she leaves"}
    Roster:
      description: The roster, or the result of an import
      content:
        application/json:
          schema:
            type: object
            required: [version]
            properties:
              version: {type: integer}
              current: {type: boolean, description: False while a reset device may have forgotten a change}
              retention_s: {type: [integer, "null"], description: "The programme's retention period; null keeps every note"}
              devices: {type: array, items: {$ref: "#/components/schemas/Member"}, description: In order of enrolment}
              entry_count: {type: integer, description: After an import}
              digest: {type: string, description: "After an import: as roster_digest"}
              conflicts: {$ref: "#/components/schemas/RosterConflicts"}
              other_pages: {type: array, items: {type: integer}, description: "After an import: the values of `after` that list the entries which the file lacks"}
    Problem:
      description: RFC 9457 problem details
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, detail]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string, description: Names the field at fault}
              code: {type: string, description: "A stable name of the cause, such as destination_revoked, where the status has several"}
  schemas:
    Alert:
      type: object
      required: [alert_id, state, text, reason, publisher, publisher_name, assigned_to, age_s, addressed, rung, opened]
      properties:
        alert_id: {type: string}
        sent_at: {type: string, format: date-time, description: "By its publisher's clock. Absent from a title's notice, and from an alert of release 0.4.0"}
        state: {enum: [active, expired, withdrawn]}
        sha256: {type: string, description: The withdrawn title of a notice; text is then its name}
        current_sha256: {type: string, description: Another version that is live under that name}
        text: {type: string}
        reason: {type: string, description: Why it was withdrawn; may be empty}
        publisher: {type: string, description: The device that sent or withdrew it}
        publisher_name: {type: string}
        assigned_to: {$ref: "#/components/schemas/Audience"}
        age_s: {type: integer, description: The time since it or its withdrawal reached this device}
        addressed: {type: boolean, description: Whether it is for this device's user}
        unconfirmed: {type: boolean, description: "It is active, but a restore or damage may have erased its withdrawal"}
        suspended: {type: boolean, description: "It counts as withdrawn, because it had rung or was held here before its publisher's cut suspended it"}
        rung: {type: boolean}
        opened: {type: boolean}
    Audience:
      type: [string, array]
      description: The string "everyone", or villages of the roster; an empty array is nobody.
      pattern: "^everyone$"
      items: {type: string}
    OnwardKind:
      description: A referral that was sent onward, or a reply to one that a device wrote. That has late attachments, or warns of a change of the original.
      enum: [referral, attachments, disputed, corrected, retracted]
    Origin:
      type: object
      description: Who first wrote a referral that was sent onward
      required: [sender, sender_name, sender_village, sender_status, verified, attachments]
      properties:
        sender: {type: string}
        sender_name: {type: string}
        sender_village: {type: string}
        sender_status: {enum: [enrolled, replaced, retired, revoked, unverified]}
        sender_clock: {type: string, format: date-time}
        author: {type: string}
        verified: {type: boolean, description: "The signature of sender covers the body and these fields. Otherwise the note's own sender only states them"}
        attachments:
          type: array
          description: Those that the original was saved with. Some may still have to follow
          items: {type: object, properties: {name: {type: string}, sha256: {type: string}}}
    ReferralState:
      enum: [handled, seen, accepted, did_not_arrive, arrived, sent_onward, completed]
      description: "Each subsumes those before it. handled: a program may have marked, answered or deleted the note. seen: a person has it. The others are outcomes"
    NoteStatus:
      type: object
      required: [state, statements]
      properties:
        state:
          description: "The highest state that is not replaced. unseen, only in the outbox: the urgent note has arrived, and no statement has come back"
          oneOf: [{$ref: "#/components/schemas/ReferralState"}, {const: unseen}]
        statements:
          type: array
          description: In ascending order of state
          items:
            type: object
            required: [status_id, state, set_by, set_by_name, set_at]
            properties:
              status_id: {type: string}
              state: {$ref: "#/components/schemas/ReferralState"}
              set_by: {type: string, description: A device id}
              set_by_name: {type: string, description: "Its present name. A rename is no change in /v1/changes"}
              stated_at: {type: string, description: "The address that made it, if the note was sent onward to that. Only that can correct it"}
              stated_at_name: {type: string}
              sent_to: {type: string, description: The destination of the onward note that a sent_onward statement stands for}
              sent_to_name: {type: string}
              set_at: {type: string, format: date-time, description: By that device's clock}
              instructions: {type: string, description: Absent once the statement is replaced or the note is deleted}
              instructions_erased: {const: true, description: "The statement had instructions, but a deletion at either end has erased them"}
              follow_up_date: {type: string, format: date}
              replaced_by: {type: string, description: The status_id of its correction}
              delivered: {type: boolean, description: "In the inbox, of an outcome: the note's sender has confirmed it"}
              followed_up: {type: boolean, description: In the outbox}
    MessageState:
      description: A late receipt turns any state into delivered.
      enum: [saved, delivered, expired_unconfirmed, undeliverable, cancelled]
    Message:
      type: object
      required: [message_id, incarnation, sequence, state]
      properties:
        message_id: {type: string}
        status: {$ref: "#/components/schemas/NoteStatus"}
        follow_up_date: {type: string, format: date, description: The earliest follow-up that is not done}
        incarnation: {type: integer}
        sequence: {type: integer}
        state: {$ref: "#/components/schemas/MessageState"}
        reason: {enum: [destination_reset, destination_replaced, destination_revoked, sender_revoked, damaged], description: "In state undeliverable. In state expired_unconfirmed, sender_revoked means that the note may arrive, and this handset gets no more receipts."}
        overdue: {type: boolean, description: Urgent and in need of escalation by other means}
        deleted: {type: boolean, description: Its content is erased}
        dismissed: {type: boolean, description: A person has dismissed the warning about it}
        location: {enum: [only_here, unconfirmed, exported, carried], description: "In state saved: no other device holds a copy; one may, but none confirmed it; it is in a file; a device confirmed a copy"}
        taken_by: {type: array, items: {$ref: "#/components/schemas/Member"}, description: "In state saved: the devices that confirmed a stored copy, the latest first"}
        advice: {$ref: "#/components/schemas/Advice"}
        exported_at: {type: string, format: date-time, description: "In state saved: its first export to a file"}
        replication: {enum: [pending, confirmed, unconfirmed, single_member], description: "For a note delivered to a facility: one member has it; two have it; it expired, its sender was revoked or replaced, or the facility was closed, with no word from a second; the facility had only one"}
        loss_suspected: {type: boolean, description: "In state delivered: every disk that is known to have the note, or one of its attachments, is lost; or it is unconfirmed, the second receipt is long overdue, and no two members are known to have it. A list has such a note even if retention has erased it."}
        cancellable: {type: boolean, description: Whether the note provably has not left this device}
        retraction_repeatable: {const: true, description: "Its retraction may be lost, or failed and is deleted, so it can be retracted again"}
        retraction_state: {$ref: "#/components/schemas/MessageState", description: "With retracted_by: the state of the retraction, or of its resend. Only delivered means that the destination knows. It turns undeliverable if the destination may have lost the retraction."}
        resent_as: {type: string, description: "The message_id of the note that replaces it, unless that was cancelled"}
        cancelled_resend: {type: string, description: "The message_id of its last resend, which was cancelled, so it can be sent again"}
        corrected_by: {type: string, description: The message_id of the latest correction that replaces it at its destination}
        in_reply_to: {type: string, description: The message_id of the note that this one answers}
        author: {type: string, description: "Who wrote the note, as stated on the sending device; not verified"}
        onward: {$ref: "#/components/schemas/OnwardKind"}
        origin: {$ref: "#/components/schemas/Origin"}
        retracts: {type: string, description: The message_id of the same sender's note that this one retracts}
        corrects: {type: string, description: "The message_id of the same sender's note that this one replaces, which may never have arrived"}
        retracted_by: {type: string, description: The message_id of the retraction of this note}
        attachments: {type: array, items: {$ref: "#/components/schemas/Attachment"}}
        attachments_pending: {type: boolean, description: "An attachment is on its way, possibly one that is not listed yet"}
        direction: {enum: [out], description: In a conversation only}
        recent_receipt_delays_s: {type: array, items: {type: [integer, "null"]}, description: "In state saved: how long each of this device's last five notes to that destination with an outcome waited for its receipt, the last first; null if it expired without one"}
        index: {type: integer}
        destination: {type: string}
        destination_name: {type: string}
        priority: {enum: [urgent, routine]}
        size_bytes: {type: integer}
        ttl_s: {type: integer}
        age_s: {type: integer, description: The best estimate}
        min_age_s: {type: integer, description: "A lower bound, which decides expiry"}
        age_uncertain: {type: boolean, description: The estimate may be wrong by more than an hour}
        saved_at: {type: string, format: date-time, description: By the handset's clock}
        content_type: {type: string}
        body_base64: {type: string}
    MemberReply:
      type: object
      description: A reply to a facility's note that one of its members sent, and that is not in this device's outbox
      required: [direction, message_id, sender, destination, state, body_base64]
      properties:
        direction: {enum: [member]}
        sender_status: {enum: [enrolled, replaced, retired, revoked, unverified], description: Of the handset that wrote the reply}
        message_id: {type: string}
        sender: {type: string}
        sender_name: {type: string}
        sender_village: {type: string}
        destination: {type: string}
        destination_name: {type: string}
        priority: {enum: [urgent, routine]}
        sent_at: {type: string, format: date-time, description: By its sender's clock}
        retracted_by: {type: string, description: The message_id of its sender's retraction of it}
        state: {$ref: "#/components/schemas/MessageState"}
        in_reply_to: {type: string}
        author: {type: string, description: "Who wrote the note, as stated on the sending device; not verified"}
        onward: {$ref: "#/components/schemas/OnwardKind"}
        origin: {$ref: "#/components/schemas/Origin"}
        retracts: {type: string, description: The message_id of the same sender's note that this one retracts}
        corrects: {type: string, description: "The message_id of the same sender's note that this one replaces, which may never have arrived"}
        attachments: {type: array, items: {$ref: "#/components/schemas/Attachment"}}
        attachments_pending: {type: boolean}
        content_type: {type: string}
        body_base64: {type: string}
    Attachment:
      type: object
      required: [name, content_type, size_bytes, state, transferred_bytes]
      properties:
        name: {type: string, description: "Chosen by the sender, so not a safe path"}
        content_type: {type: string}
        size_bytes: {type: integer}
        sha256: {type: string}
        state:
          description: "The first four are the sender's and the next four the destination's, which also has undeliverable for a file that arrived after its sender's revocation. too_large: an ODK submission was sent without this file"
          enum: [saved, delivered, expired_unconfirmed, undeliverable, pending, complete, missing, damaged, too_large]
        added: {type: boolean, description: "In an inbox entry, true for a file that a later request of an ODK submission added"}
        transferred_bytes: {type: integer, description: What the destination is known to have}
        content_path: {type: string, description: Reads the content with no Authorization header. Present if this device has all of it}
    SenderSelection:
      type: object
      required: [sender]
      additionalProperties: false
      properties:
        sender: {type: string, description: A device id}
        last_index: {type: integer, minimum: 0, description: "Leaves out later entries, which the user has not seen"}
    InboxEntry:
      type: object
      required: [index, kind, sender, incarnation, sequence, message_id, body_base64]
      properties:
        index: {type: integer, minimum: 1}
        status: {$ref: "#/components/schemas/NoteStatus"}
        kind: {enum: [message, gap, quarantined, elsewhere, deleted], description: "elsewhere: another member of the facility has shown the note"}
        reason: {enum: [expired, damaged], description: Of a gap}
        sender: {type: string}
        sender_name: {type: string}
        sender_village: {type: string}
        destination: {type: string, description: "This device's id, or that of a facility that it serves"}
        destination_name: {type: string}
        read: {type: boolean}
        answered: {type: boolean}
        forwarded: {type: boolean}
        forwarded_here: {const: true, description: "A forwarder on this device has set forwarded, for which the other members' retention waits"}
        possibly_forwarded: {const: true, description: "A post of the note got no answer, and the note was then withheld"}
        set_aside: {type: object, description: A records system refused the entry, required: [reason], properties: {reason: {type: string}}}
        failing: {type: object, description: "A records system keeps failing on the entry, and its sender's later posts wait. The filter set_aside lists it", required: [reason], properties: {reason: {type: string}}}
        undecided: {const: true, description: A deleted correction that is to be accepted or rejected}
        sender_status: {enum: [enrolled, replaced, retired, revoked, unverified], description: Of the handset that wrote the note}
        incarnation: {type: integer, description: The sender's}
        epoch: {type: integer, description: The sender's; a sequence is unique within it. 0 in an elsewhere entry whose epoch is unknown}
        sequence: {type: integer}
        last_sequence: {type: integer, description: The last note that a gap stands for}
        device_incarnation: {type: integer, description: This device's when it appended the entry}
        device_epoch: {type: integer, description: This device's at that time; an index is unique within it}
        recovered: {type: boolean, description: "The entry is out_of_order, or the device has been restored or reset since"}
        out_of_order: {type: boolean, description: "The note arrived after its gap or elsewhere entry, or the gap after its elsewhere entry"}
        replaced_by: {type: integer, description: The entry of the note that this gap or elsewhere entry stood for}
        received_at: {type: string, format: date-time, description: By the handset's clock}
        message_id: {type: [string, "null"]}
        priority: {enum: [urgent, routine]}
        sent_at: {type: string, format: date-time, description: The best estimate of when it was written}
        sender_clock: {type: string, format: date-time, description: What the sender's clock showed then}
        delay_s: {type: integer, description: The best estimate of its age at received_at}
        min_delay_s: {type: integer, description: A lower bound on that age}
        age_uncertain: {type: boolean, description: The estimate may be wrong by more than an hour}
        late: {type: boolean, description: min_delay_s exceeds its time to live}
        possibly_late: {type: boolean, description: "delay_s exceeds its time to live, as it does whenever the note is late"}
        deleted: {type: boolean, description: "Only in a gap that was deleted, which takes no marks"}
        accepted_as: {type: integer, description: The entry that accepting or repairing this one appended}
        accepted_from: {type: integer, description: "The quarantined, set-aside or damaged entry that this one repeats"}
        reply_to: {type: string, description: "The facility that the answered note was sent to. Send an answer there, not to the sender."}
        reply_to_name: {type: string}
        repeated_as: {type: array, items: {type: integer}, description: "The indexes of this note's repeats that precede it, and so may have been listed without repeat_of"}
        repeat_of: {type: string, description: "The message_id of an earlier note that its sender has sent again, with resend_of or after a restore. Only notes with an Idempotency-Key are recognized, and onward notes with one version of a referral, from any member"}
        quarantined_body_base64: {type: string, description: "The body of a quarantined note, whose body_base64 is null"}
        in_reply_to: {type: string, description: The message_id of the note that this one answers}
        author: {type: string, description: "Who wrote the note, as stated on the sending device; not verified"}
        onward: {$ref: "#/components/schemas/OnwardKind"}
        origin: {$ref: "#/components/schemas/Origin"}
        retracts: {type: string, description: The message_id of the same sender's note that this one retracts}
        corrects: {type: string, description: "The message_id of the same sender's note that this one replaces, which may never have arrived. An onward note can replace one of its sender's colleague"}
        retracted_by: {type: string, description: The message_id of the retraction of this note}
        disputed_by: {type: string, description: "The message_id of a revoked handset's retraction of this note, which no person has accepted or rejected. Show a warning, and do not forward the note"}
        rejected_retraction: {type: string, description: The message_id of a retraction of this note that a person has rejected}
        retraction_decision: {type: integer, description: "Grows with each decision about that retraction, and is equal on every member"}
        disputed_correction: {type: string, description: The message_id of a quarantined, undecided correction of this note}
        rejected: {const: true, description: A person has rejected this note or retraction}
        corrected_by: {type: string, description: The message_id of the latest note that replaces this one}
        replaces: {type: array, items: {type: string}, description: "The message_ids of all earlier versions that this note replaces, the latest first, and then those that are quarantined or never arrived. It grows if one arrives late, and a tombstone keeps it"}
        instance_id: {type: string, description: "Only in a tombstone: the instanceID of the deleted ODK submission, if it is a UUID"}
        origin_warning: {enum: [disputed, corrected, retracted], description: The facility that sent this note onward has reported that change of the original}
        missing_correction: {type: string, description: "The message_id of a correction of this note that was held back, is with a colleague or was lost in a restore, and is not in this inbox"}
        attachments: {type: array, items: {$ref: "#/components/schemas/Attachment"}}
        attachments_pending: {type: boolean, description: "An attachment is on its way, possibly one that is not listed yet"}
        direction: {enum: [in], description: In a conversation only}
        content_type: {type: string}
        body_base64: {type: [string, "null"]}
    File:
      type: object
      required: [sha256, state, file_state, request_state, received_bytes, custody]
      properties:
        sha256: {type: string}
        state:
          description: The request's state while the file is not whole, and otherwise unconfirmed or file_state
          enum: [unknown, available, requested, partial, complete, saved, outdated, unconfirmed, expired, withdrawn, replaced, undeliverable]
        file_state: {enum: [unknown, available, partial, complete, saved, outdated, expired, withdrawn, replaced]}
        request_state: {enum: [none, open, complete, expired, undeliverable, cancelled, replaced], description: "With replaced, the request continues under replaced_by"}
        obstacle: {enum: [too_large, inconsistent, no_space], description: "Why this device cannot fetch the title. With no_space, the request stays open"}
        received_bytes: {type: integer}
        custody: {type: boolean}
        kept: {type: boolean, description: "An ODK form or its media, which is never evicted"}
        outdated: {type: boolean, description: "Replaced, and served until its successor is whole"}
        unconfirmed: {type: boolean, description: No peer has updated the catalog since a restore or damage}
        new: {type: boolean, description: "Live, another device's, and not marked as seen"}
        removal_pending: {type: boolean, description: "Removed, and kept until another device is known to keep it"}
        course: {type: string}
        language: {type: string}
        assigned_to: {$ref: "#/components/schemas/Audience"}
        assigned: {type: boolean, description: This device fetches and keeps it unasked}
        withdrawal: {type: object, properties: {publisher: {type: string}, reason: {type: string}, later_version_only: {const: true, description: "A later version was withdrawn, which marks no submission of this one"}}}
        content_type: {type: string, description: "By a known extension. Otherwise the content call detects it"}
        conflicts_with: {type: array, items: {type: string}, description: Other live content under this name}
        scope: {enum: [nation, district, other_district], description: "Whose catalog has it; other_district after a move or an import"}
        published_last: {type: boolean, description: This device published it after its own versions in conflicts_with}
        name: {type: string}
        publisher: {type: string}
        size_bytes: {type: integer}
        progress: {type: number, minimum: 0, maximum: 1}
        replaced_by: {type: string}
        content_key: {type: string, description: Equal for ODK forms with one id and version}
        content_path: {type: string, description: Reads this whole file with no Authorization header}
    Member:
      type: object
      required: [device_id, name, village, publisher, revoked]
      properties:
        device_id: {type: string}
        name: {type: string}
        village: {type: string}
        publisher: {type: boolean}
        revoked: {type: boolean}
        retired: {type: boolean, description: "In the roster only: it is `revoked` because it was returned"}
        district: {type: string, description: "In the roster only, if it has one"}
        kind: {enum: [device, facility], description: In the roster only}
        members: {type: array, items: {type: string}, description: The devices that receive a facility's notes}
        aliases: {type: array, items: {type: string}, description: Device ids whose new notes go to this facility}
        taken_at: {type: string, format: date-time, description: "In taken_by: the latest confirmation, by this handset's clock"}
        probability: {type: number, description: Of a predicted contact within 24 hours}
        expected_in_s: {type: integer, description: Until a predicted contact's usual time}
    Advice:
      type: object
      description: "What would speed up an urgent note that has no receipt and no live path. Absent if nothing is known to beat waiting. It changes with time, and causes no entry in the change feed."
      required: [visits]
      properties:
        visits:
          type: array
          description: At most two devices of the sender's village to hand the note over to, the fastest first
          items:
            type: object
            required: [device, reason]
            properties:
              device: {$ref: "#/components/schemas/Member"}
              reason: {enum: [recipient, relay, route, signal], description: "It receives the note; much of the village passes it; it has a faster route by carriers; it has one through a hub"}
        last_signal:
          type: object
          description: Present if a signal would help, and this device had one in the last five weeks
          properties:
            age_s: {type: integer, description: "To within half an hour; absent if the device's clocks cannot tell"}
            near: {$ref: "#/components/schemas/Member", description: A device that was met within ten minutes of it}
    RosterConflicts:
      type: array
      description: The first 100 of what a coordinator must resolve after laptops worked apart
      items:
        type: object
        required: [kind, device_id, message]
        properties:
          kind: {enum: [shared_index, ambiguous_id, duplicate_id, similar_id, merged_facility, concurrent_withdrawal, concurrent_replacement, withdrawn_replacement, void_withdrawal, void_removal, facility_key, empty_facility]}
          device_id: {type: string}
          message: {type: string}
    FleetVillage:
      type: object
      required: [village, state, device_count, state_counts, pending_count, urgent_pending_count]
      properties:
        village: {type: string}
        state: {enum: [cut_off, never_heard, reporting]}
        device_count: {type: integer}
        state_counts: {type: object, additionalProperties: {type: integer}, description: Devices by state}
        heard_age_s: {type: integer, description: The 10th percentile over its devices}
        heard_age_uncertain: {type: boolean, description: Unproved downtime may make that age higher}
        report_delay_s: {type: integer, description: The median over its devices}
        receipt_delay_s: {type: integer, description: The median over its devices}
        pending_count: {type: integer}
        urgent_pending_count: {type: integer}
        urgent_failed_count: {type: integer, description: "Urgent notes that expired or were undeliverable in about the last 30 days, and were not sent again"}
        urgent_unseen_count: {type: integer, description: "Referrals of about the last 30 days that have arrived, and are overdue because nobody has seen them"}
        oldest_pending_s: {type: integer, description: The age that the oldest reported note has now}
    FleetDevice:
      type: object
      description: Values are as of the latest report.
      required: [device_id, name, village, state]
      properties:
        device_id: {type: string}
        name: {type: string}
        village: {type: string}
        state: {enum: [silent, never_heard, cut_off, low_battery, reporting]}
        heard_age_s: {type: integer, description: A lower bound on the time since the report was made}
        heard_age_uncertain: {type: boolean, description: A carrier or headquarters may have been off for over an hour more}
        report_delay_s: {type: integer, description: The report's age when it arrived}
        battery_percent: {type: integer, description: Of the radio's budget. Absent on mains power.}
        outage_s: {type: integer, description: "How long the phone was on without running the app, at the latest such gap of over an hour in the last week"}
        pending_count: {type: integer, description: Own notes without a receipt}
        urgent_pending_count: {type: integer}
        urgent_failed_count: {type: integer, description: "Urgent notes that expired or were undeliverable in about the last 30 days, and were not sent again"}
        urgent_unseen_count: {type: integer, description: "Referrals of about the last 30 days that have arrived, and are overdue because nobody has seen them"}
        oldest_pending_s: {type: integer, description: The age that the oldest reported note has now}
        receipt_delay_s: {type: integer, description: The moving average of the time from sending to receipt}
        relayed_count: {type: integer}
        version: {type: string}
        roster_version: {type: integer}
        modems: {$ref: "#/components/schemas/Modems"}
        received: {type: boolean, description: It has confirmed the selected assignment}
        opened: {type: boolean, description: The selected alert was opened on it}
    ReferralRow:
      type: object
      required: [sent, delivered, seen, arrived, failed, device_count, missing_count, missing_devices]
      properties:
        village: {type: string, description: Absent in a total}
        sent: {type: integer}
        shown_2h_min: {type: integer, description: The referrals that are proved to have been shown within 2 hours}
        shown_2h_max: {type: integer, description: Adds those whose time of arrival is uncertain}
        shown_6h_min: {type: integer}
        shown_6h_max: {type: integer}
        shown_24h_min: {type: integer}
        shown_24h_max: {type: integer}
        delivered: {type: integer}
        seen: {type: integer}
        arrived: {type: integer, description: "The patient arrived, was sent onward or was completed"}
        failed: {type: integer, description: "Expired or undeliverable, with no receipt or status"}
        device_count: {type: integer}
        missing_count: {type: integer, description: The devices whose referrals may be missing from the counts}
        missing_devices:
          type: array
          maxItems: 20
          items: {type: object, properties: {device_id: {type: string}, name: {type: string}}}
    FleetAssignment:
      type: object
      required: [id, kind, label, selected, device_count, received_count, villages]
      properties:
        id: {type: string}
        kind: {enum: [title, alert]}
        label: {type: string, description: The title's name or the alert's text}
        sha256: {type: string}
        selected: {type: boolean}
        device_count: {type: integer}
        received_count: {type: integer}
        opened_count: {type: integer}
        villages:
          type: array
          items:
            type: object
            required: [village, device_count, received_count]
            properties:
              village: {type: string}
              device_count: {type: integer}
              received_count: {type: integer}
              opened_count: {type: integer}
    DamageEntry:
      type: object
      required: [index, detected_at, kind, id, recoverable]
      properties:
        index: {type: integer}
        detected_at: {type: string, format: date-time}
        kind: {enum: [inbox_entry, held_back_note, dropped_notes, outbox_note, relayed_note, attachment, file, catalog, roster, draft, store]}
        id: {type: string, description: "An inbox index, message id, SHA-256, sender, publisher or roster version; empty if unknown"}
        recoverable: {type: boolean, description: "Whether the device rebuilt the item, or gets it again from a peer"}
    Uplink:
      type: object
      properties:
        configured: {type: boolean, description: Whether the device has a hub or another site to connect to}
        network: {type: boolean}
        billed: {type: boolean, description: Whether the present network counts towards the budget}
        connected_to: {type: array, items: {type: string}, description: The ids of the hubs and sites that it has an uplink to}
        session_count: {type: integer, description: "Open uplinks, accepted ones included"}
        used_bytes: {type: integer, description: "An estimate, with headers, of the billed bytes of the last 30 days"}
        budget_bytes: {type: integer}
        program_budget_bytes: {type: integer}
        budget_overridden: {type: boolean, description: Whether setDataBudget has replaced the programme's limit}
        state: {enum: [normal, notes_only, urgent_only, empty], description: What the rest of the budget pays for}
    Modems:
      type: array
      description: A gateway's narrowband modems, in the order of its options. A fleet report has only the required values and outage_s, rounded.
      items:
        type: object
        required: [connected, load_percent, links]
        properties:
          connected: {type: boolean, description: False while the node cannot reach the modem}
          load_percent: {type: integer, description: Of the airtime that the duty cycle allowed in about the last hour}
          bits_per_s: {type: integer, description: The rate at which airtime is counted}
          duty_cycle: {type: number}
          links:
            type: array
            items:
              type: object
              required: [peer, working, loss_percent, queued_count]
              properties:
                peer: {type: string, description: The id of the other gateway}
                working: {type: boolean}
                outage_s: {type: integer, description: How long the peer has not answered}
                silence_s: {type: integer, description: The time since the peer's last frame}
                loss_percent: {type: integer, description: The share of the frames to the peer that had to be repeated}
                queued_count: {type: integer, description: Notes and statuses that wait for the link}
                queued_bytes: {type: integer}
                oldest_queued_s: {type: integer}
    Status:
      type: object
      required: [device_id, incarnation, battery, storage, queues, radio, neighbors, predicted_contacts]
      properties:
        device_id: {type: string}
        name: {type: string}
        village: {type: string}
        publisher: {type: boolean}
        revoked: {type: boolean}
        program_id: {type: string}
        incarnation: {type: integer}
        epoch: {type: integer, description: Random for each start}
        headquarters: {type: string, description: The id of the device that collects fleet reports}
        clone_detected: {type: boolean, description: Another copy of this data directory ran in the last week}
        notes_locked: {type: boolean, description: "The handset knows that it is revoked. Calls on notes, drafts and the content of files get 403 with the code notes_locked, and sent notes are listed without content"}
        roster_version: {type: integer}
        roster_digest: {type: string, description: Equal on devices that have the same roster}
        roster_index: {type: integer, description: This device's number in the roster}
        roster_conflicts: {$ref: "#/components/schemas/RosterConflicts"}
        roster_current: {type: boolean, description: False after a wipe or restore until a push or two peers have supplied the roster}
        protocol_errors:
          type: object
          additionalProperties: {type: integer}
          description: >-
            Links closed for an error since the start, by cause: no_group_key (a caller of another programme),
            unsupported_version, authentication_failed (an altered or replayed frame), unknown_peer,
            withdrawn_handset, duplicate_identity (a copy of this data directory), malformed_data and
            inactivity_timeout
        last_protocol_error: {type: string, description: "For malformed data, names the peer and the channel"}
        uplink: {$ref: "#/components/schemas/Uplink"}
        modems: {$ref: "#/components/schemas/Modems"}
        battery:
          type: object
          properties:
            limited: {type: boolean, description: False on a node with no energy budget.}
            state: {enum: [normal, notes_only, urgent_only, empty], description: What the rest pays for until the next charge}
            remaining_j: {type: number}
            budget_j: {type: number}
            until_charge_s: {type: integer}
        storage:
          type: object
          properties:
            free_bytes: {type: integer}
            commit_count: {type: integer}
            cache_bytes: {type: integer}
            cache_used_bytes: {type: integer}
            file_scale: {type: integer}
            title_count: {type: integer}
            complete_count: {type: integer}
            custody_count: {type: integer}
            open_request_count: {type: integer}
        damage:
          type: object
          properties:
            entry_count: {type: integer}
            lost_item_count: {type: integer, description: Entries that are not recoverable}
            lost_row_count: {type: integer}
        queues:
          type: object
          properties:
            outbox_count: {type: integer}
            pending_count: {type: integer}
            inbox_count: {type: integer}
            held_back_count: {type: integer}
            relayed_count: {type: integer}
            urgent_count: {type: integer}
            receipt_count: {type: integer}
            stored_bytes: {type: integer}
        radio:
          type: object
          properties:
            listening_policy: {type: string}
            advert_interval_s: {type: number}
            scan_mode: {enum: ["off", low_power, balanced, continuous], description: "While off, the device scans for a second at intervals"}
            listening_w: {type: number}
            link_count: {type: integer}
        neighbors: {type: array, items: {$ref: "#/components/schemas/Member"}, description: "Heard in the last minute, or less while the scan is continuous"}
        predicted_contacts: {type: array, items: {$ref: "#/components/schemas/Member"}}
        hourly_contacts: {type: array, items: {type: number}, description: Expected contacts in each of the next 24 hours}
