openapi: 3.1.0
info:
  title: Tessera gateway
  version: "1"
  description: >-
    The gateway signs with the keys of its profile and verifies every answer against the network's manifest.
    Quantities in requests carry a unit, such as "25t", or are amounts of a registered kind, such as "1000.00".
    In responses they are decimal strings of milligrams, or of a registered kind's smallest unit.
    A list is complete when next_cursor is null; an earlier page can be short or empty.
servers: [{url: ".", description: The gateway that serves this file.}, {url: "http://127.0.0.1:8480"}]
security: [{token: []}]

paths:
  /v1/issue:
    post:
      operationId: issue
      summary: Issue a receipt for a warrant. Needs the key of the ledger's operator.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {name: literal_numbers, in: query, description: Accepts a warrant number that differs from an issued one only in non-ASCII characters., schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/Timeout"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Issue"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transfer:
    post:
      operationId: transfer
      summary: Move receipts to a ledger or an owner, all or none. The holder of a lock signs instead of the owner, which clears the lock.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/merge:
    post:
      operationId: merge
      summary: Merge receipts of one kind, from any ledgers, into a new one.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/split:
    post:
      operationId: split
      summary: Split a receipt by quantities or by issuer.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Split"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/redeem:
    post:
      operationId: redeem
      summary: Redeem a receipt at its only issuer. Needs the keys of the owner, of that operator and of a lock's holder; with createOrder they sign separately.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Redeem"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/endorse:
    post:
      operationId: endorse
      summary: Reduce a confirmed receipt's label to its issuers and its controller. Needs the key of that operator.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReceiptOperation"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/lock:
    post:
      operationId: lock
      summary: Give a holder the control of receipts. Their owners sign and keep the title.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewLock"}}}}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "202": {$ref: "#/components/responses/SomePending"}
        "409": {$ref: "#/components/responses/SomeRefused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlock:
    post:
      operationId: unlock
      summary: End the locks of receipts. Needs the key of the holder or, after the expiry, of the owner.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "202": {$ref: "#/components/responses/SomePending"}
        "409": {$ref: "#/components/responses/SomeRefused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/freeze:
    post:
      operationId: freeze
      summary: Freeze receipts. Needs the key of the authority.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewFreeze"}}}}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "202": {$ref: "#/components/responses/SomePending"}
        "409": {$ref: "#/components/responses/SomeRefused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/unfreeze:
    post:
      operationId: unfreeze
      summary: End the freezes of receipts. Needs the key of the authority.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "202": {$ref: "#/components/responses/SomePending"}
        "409": {$ref: "#/components/responses/SomeRefused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/reassign:
    post:
      operationId: reassign
      summary: Give frozen receipts to another owner after the notice period. Needs the keys of the authority and of each issuer's operator; with createOrder they sign separately.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Reassignment"}}}}
      responses:
        "200": {$ref: "#/components/responses/AllSaved"}
        "202": {$ref: "#/components/responses/SomePending"}
        "409": {$ref: "#/components/responses/SomeRefused"}
        default: {$ref: "#/components/responses/Error"}
  /v1/owners/{owner}/freeze:
    post:
      operationId: freezeOwner
      summary: Suspend an owner, cancel its open orders and freeze all that it holds. Needs the key of the authority and an auditor's certificate. It is safe to repeat.
      parameters: [{$ref: "#/components/parameters/Owner"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {allOf: [{$ref: "#/components/schemas/Terms"}], required: [reference]}}}}
      responses:
        "200": {description: All that the owner holds is frozen., content: {application/json: {schema: {$ref: "#/components/schemas/OwnerFreeze"}}}}
        "202": {description: The freeze is incomplete. Repeat the request., content: {application/json: {schema: {$ref: "#/components/schemas/OwnerFreeze"}}}}
        "409": {description: All is frozen except receipts whose issuer is retired., content: {application/json: {schema: {$ref: "#/components/schemas/OwnerFreeze"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/endorsements:
    post:
      operationId: endorseReceipts
      summary: Endorse many receipts, each independently. It is safe to repeat, so it needs no idempotency key.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/EndorsementSelection"}}}}
      responses:
        "200": {description: All are endorsed., content: {application/json: {schema: {$ref: "#/components/schemas/Endorsements"}}}}
        "202": {description: Some are undecided., content: {application/json: {schema: {$ref: "#/components/schemas/Endorsements"}}}}
        "409":
          description: Some are not endorsed, or an error.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Endorsements"}, {$ref: "#/components/schemas/Error"}]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: settleBatch
      summary: Settle a file of up to 1,000,000 trades and 256 MiB in dependency order. The timeout applies to each trade.
      parameters:
        - {name: encoding, in: query, description: Applies to a file without a byte-order mark., schema: {type: string, default: utf-8}}
        - {name: decimal, in: query, description: "The decimal mark of a CSV file, if its quantities do not determine it.", schema: {enum: [point, comma]}}
        - {name: literal_numbers, in: query, description: "Accepts a CSV file's ids and warrant numbers that look like formatted numbers or dates, and in any file the warrant numbers that /v1/issue accepts with it.", schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/Timeout"}
      requestBody:
        required: true
        description: One Trade per line, or CSV whose columns are its fields.
        content: {application/jsonl: {schema: {$ref: "#/components/schemas/Trade"}}, text/csv: {schema: {type: string}}}
      responses:
        "200":
          description: One line per trade, as each ends, and then the summary. Without the summary, send the file again.
          content: {application/jsonl: {schema: {$ref: "#/components/schemas/BatchLine"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/orders/{id}:
    get:
      operationId: getOutcome
      summary: Get the outcome of any order or request. The default timeout is 5s.
      parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/OrderID"}}, {$ref: "#/components/parameters/Fast"}, {$ref: "#/components/parameters/Timeout"}]
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/{id}/cancel:
    post:
      operationId: cancelOrder
      summary: Cancel an order that this gateway or a ledger has. The result is the order's outcome, so 409 once it is cancelled, and 200 if it was too late. The default timeout is 5s.
      parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/OrderID"}}, {$ref: "#/components/parameters/CancelKey"}, {$ref: "#/components/parameters/Timeout"}]
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/cancel:
    post:
      operationId: cancelOrderFile
      summary: Cancel the order in a file, which need not be signed or submitted. The result is that of cancelOrder.
      parameters: [{$ref: "#/components/parameters/CancelKey"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/{id}/proof:
    get:
      operationId: exportTradeProof
      summary: Get a SAVED transfer, merge, split, swap or redemption with its signatures and its certificates.
      parameters: [{name: id, in: path, required: true, schema: {$ref: "#/components/schemas/OrderID"}}, {$ref: "#/components/parameters/Timeout"}]
      responses:
        "200": {description: The proof file., content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/verify:
    post:
      operationId: verifyTradeProof
      summary: Verify the proof of a trade against the manifest. It contacts no ledger.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200": {description: The trade., content: {application/json: {schema: {$ref: "#/components/schemas/ProvenTrade"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/create:
    post:
      operationId: createOrder
      summary: Create an unsigned order, such as a swap or a redemption. The default deadline is 30m.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}}
      responses:
        "200":
          description: The order and its file.
          content: {application/json: {schema: {$ref: "#/components/schemas/DescribedOrder"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/show:
    post:
      operationId: showOrder
      summary: Verify an order file and show what a signature agrees to.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200":
          description: The order and its file.
          content: {application/json: {schema: {$ref: "#/components/schemas/DescribedOrder"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/sign:
    post:
      operationId: signOrder
      summary: Add one signature to an order file.
      parameters:
        - name: key
          in: query
          description: Required if the token has several keys and the order changes an owner or needs several of them. A member's key signs for its account, and an account signs with all its available members.
          schema: {$ref: "#/components/schemas/OwnerName"}
        - {name: cancel, in: query, description: "Signs the order's cancellation instead, as a member of an account. /v1/orders/cancel then takes the file.", schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/Timeout"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200":
          description: The order and the signed file.
          content: {application/json: {schema: {$ref: "#/components/schemas/DescribedOrder"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders/submit:
    post:
      operationId: submitOrder
      summary: Submit an order file that all parties have signed. It acts once, however often it is submitted.
      parameters: [{$ref: "#/components/parameters/Fast"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "202": {$ref: "#/components/responses/Pending"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/keys:
    get:
      operationId: listKeys
      summary: List the profile's keys.
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/Cursor"}]
      responses:
        "200":
          description: One page of keys.
          content: {application/json: {schema: {$ref: "#/components/schemas/KeyPage"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createKey
      summary: Generate a key. An existing one is never replaced.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewKey"}}}}
      responses:
        "200":
          description: The new key.
          content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      summary: List the profile's accounts. A limited token gets those that it names, or of which it has a member.
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/Cursor"}]
      responses:
        "200": {description: One page of accounts., content: {application/json: {schema: {$ref: "#/components/schemas/AccountPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createAccount
      summary: Define an account of M of N keys. The same threshold and members give the same address in every profile. An existing name is never replaced.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewAccount"}}}}
      responses:
        "200": {description: The new account., content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}:
    get:
      operationId: getAccount
      summary: Get an account of the profile, by name or address.
      parameters: [{name: account, in: path, required: true, schema: {$ref: "#/components/schemas/OwnerName"}}]
      responses:
        "200": {description: The account., content: {application/json: {schema: {$ref: "#/components/schemas/Account"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/owners/{owner}/migrate:
    post:
      operationId: migrateOwner
      summary: Give all receipts of an account or a key to another owner, at their ledgers. It is safe to repeat.
      parameters: [{$ref: "#/components/parameters/Owner"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MigrationRequest"}}}}
      responses:
        "200": {description: "Nothing depends on the old owner any more or, with draft, the files.", content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        "202": {description: A ledger did not answer or an order is undecided. Repeat the request., content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        "409": {description: Some receipts are not moved., content: {application/json: {schema: {$ref: "#/components/schemas/Migration"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/receipts/{id}:
    get:
      operationId: getReceipt
      summary: Read a receipt and its label, at its controller unless ledger is given.
      parameters:
        - {$ref: "#/components/parameters/ReceiptID"}
        - {$ref: "#/components/parameters/Ledger"}
        - {name: variant, in: query, schema: {$ref: "#/components/schemas/Variant"}}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: The receipt. An ID without a record has the status UNKNOWN.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{id}/history:
    get:
      operationId: getHistory
      summary: List a receipt's past across ledgers, merges and splits, in causal order.
      parameters:
        - {$ref: "#/components/parameters/ReceiptID"}
        - {$ref: "#/components/parameters/Ledger"}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: One page of events.
          content: {application/json: {schema: {$ref: "#/components/schemas/HistoryPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{id}/proof:
    get:
      operationId: exportProof
      summary: Get a proof file of the receipt's current state.
      parameters:
        - {$ref: "#/components/parameters/ReceiptID"}
        - {$ref: "#/components/parameters/Ledger"}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: The proof file.
          content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/proofs/verify:
    post:
      operationId: verifyProof
      summary: Verify a proof file against the manifest.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200":
          description: The receipt as it was at as_of.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProvenReceipt"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/warrants:
    get:
      operationId: findWarrant
      summary: Find the issuance of a warrant number. Needs the certificate of the issuer's operator or of an auditor.
      parameters: [{name: number, in: query, required: true, schema: {type: string}}, {$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: One event per issuance of the number, in any spelling, at any ledger.
          content: {application/json: {schema: {$ref: "#/components/schemas/WarrantMatches"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/owners/{owner}/holdings:
    get:
      operationId: listHoldings
      summary: List an owner's live receipts. A receipt that it holds throughout is on exactly one page, even if it moves.
      parameters:
        - {$ref: "#/components/parameters/Owner"}
        - {$ref: "#/components/parameters/AsHolder"}
        - {$ref: "#/components/parameters/AsOf"}
        - {$ref: "#/components/parameters/Format"}
        - {name: max_rows, in: query, description: "With as_of, list only this many receipts. receipt_count and the totals cover all.", schema: {type: integer, minimum: 0}}
        - {name: suspect_first, in: query, description: "List tainted and disputed receipts first. The search reads all of a long list, and can return empty pages.", schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/Totals"}
        - {$ref: "#/components/parameters/Ledger"}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: One page of receipts. With as_of or format=csv it is a whole statement, and limit, cursor, suspect_first and totals are errors.
          content:
            application/json: {schema: {anyOf: [{$ref: "#/components/schemas/HoldingsPage"}, {$ref: "#/components/schemas/HoldingsStatement"}]}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/owners/{owner}/events:
    get:
      operationId: readFeed
      summary: Follow an owner's events. Each event is delivered once per chain of cursors, also across gateway restarts.
      parameters:
        - {$ref: "#/components/parameters/Owner"}
        - {$ref: "#/components/parameters/AsHolder"}
        - {$ref: "#/components/parameters/Ledger"}
        - {$ref: "#/components/parameters/Timeout"}
        - {name: cursor, in: query, description: 'A next_cursor, or "now". Omit it to start at the first block.', schema: {type: string}}
        - {name: limit, in: query, description: The most events of one page., schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
        - {name: wait, in: query, description: How long to wait for an event if there is none., schema: {$ref: "#/components/schemas/Duration"}}
      responses:
        "200":
          description: The next events.
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/network:
    get:
      operationId: getNetwork
      summary: List the ledgers and their operators.
      parameters: [{$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: The contents of the manifest.
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get what the replicas claim about their health, channel backlogs and stuck orders.
      parameters: [{name: min_age, in: query, description: How long an order waits before it counts as stuck. The default is 2s., schema: {$ref: "#/components/schemas/Duration"}}, {$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: The status of each ledger.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      operationId: listIncidents
      summary: List the faulty ledgers with their verified evidence, and those with an unanswered challenge.
      parameters: [{$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: The incidents.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incidents"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ledgers/{ledger}/evidence:
    get:
      operationId: exportEvidence
      summary: Get the evidence file against a faulty ledger.
      parameters: [{$ref: "#/components/parameters/LedgerInPath"}, {$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: The evidence file.
          content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ledgers/{ledger}/exposure:
    get:
      operationId: getExposure
      summary: List the live receipts whose labels name a ledger. Needs the certificate of an operator or an auditor.
      parameters:
        - {$ref: "#/components/parameters/LedgerInPath"}
        - {$ref: "#/components/parameters/Totals"}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: The totals and one page of receipts.
          content: {application/json: {schema: {$ref: "#/components/schemas/ExposurePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/evidence/verify:
    post:
      operationId: verifyEvidence
      summary: Verify an evidence file against the manifest.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200":
          description: What the file proves.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/evidence/submit:
    post:
      operationId: submitEvidence
      summary: Submit an evidence file to the ledgers.
      parameters: [{$ref: "#/components/parameters/Timeout"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/File"}}}}
      responses:
        "200":
          description: The incident and the ledgers that committed it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/stock:
    get:
      operationId: getStock
      summary: Get what each issuer has outstanding, now or at a past time. Needs an auditor's certificate.
      parameters:
        - {$ref: "#/components/parameters/AsOf"}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/Timeout"}
        - {$ref: "#/components/parameters/FailFast"}
      responses:
        "200":
          description: One row per issuer and kind with a quantity.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Stock"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reconciliation:
    get:
      operationId: reconcile
      summary: Compare what each issuer has outstanding with what the controllers hold. Needs an auditor's certificate.
      parameters: [{$ref: "#/components/parameters/Timeout"}, {$ref: "#/components/parameters/FailFast"}]
      responses:
        "200":
          description: One balance per issuer and kind.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reconciliation"}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The contents of the gateway's token file or a limited token.}

  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Unique text per operation. Every retry with the same key and body refers to the same order.
      schema: {type: string, minLength: 1}
    AsOf: {name: as_of, in: query, description: The time of a statement. One in the future gets status 400., schema: {$ref: "#/components/schemas/Time"}}
    Format: {name: format, in: query, description: "A CSV file has one more row for each missing ledger, with the code in its column missing.", schema: {enum: [json, csv], default: json}}
    Fast: {name: fast, in: query, description: "If the order's mode is fast, do not wait for its issuer. The outcome then has depends_on.", schema: {type: boolean, default: false}}
    CancelKey: {name: key, in: query, description: "The key that signs. The default is the first of the order's signers that the token may sign for, or else the authority.", schema: {$ref: "#/components/schemas/OwnerName"}}
    AsHolder: {name: as_holder, in: query, description: Select the receipts that are locked to this key instead of those that it owns., schema: {type: boolean, default: false}}
    FailFast: {name: fail_fast, in: query, description: Do not wait for a ledger that is down., schema: {type: boolean, default: false}}
    Timeout: {name: timeout, in: query, description: How long to wait. The default is 45s and the limit 5m., schema: {$ref: "#/components/schemas/Duration"}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    Cursor: {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
    Totals:
      name: totals
      in: query
      description: Read all of a long list for its count and totals, or fail if it exceeds the gateway's memory. A list of over 65,536 receipts is long, or a shorter one if the gateway has under 1 GiB of memory.
      schema: {type: boolean, default: false}
    Ledger: {name: ledger, in: query, description: Ask only this ledger., schema: {type: string}}
    LedgerInPath: {name: ledger, in: path, required: true, description: A ledger number or operator name., schema: {type: string}}
    ReceiptID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ReceiptID"}}
    Owner: {name: owner, in: path, required: true, schema: {$ref: "#/components/schemas/OwnerName"}}

  responses:
    Saved: {description: SAVED. A quorum of the destination has persisted the order., content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
    Pending: {description: PENDING. The order can still be saved. Ask again with order_id., content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
    Conflict:
      description: REFUSED, which is final, or an error.
      content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Outcome"}, {$ref: "#/components/schemas/Error"}]}}}
    AllSaved: {description: Every order is SAVED., content: {application/json: {schema: {$ref: "#/components/schemas/Outcomes"}}}}
    SomePending: {description: An order is PENDING. Repeat the request with the same idempotency key., content: {application/json: {schema: {$ref: "#/components/schemas/Outcomes"}}}}
    SomeRefused:
      description: An order is REFUSED and none is PENDING, or an error.
      content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Outcomes"}, {$ref: "#/components/schemas/Error"}]}}}
    Error: {description: An error. It never decides an order., content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}

  schemas:
    ReceiptID: {type: string, pattern: "^[0-9a-f]{32}$"}
    OrderID: {type: string, pattern: "^[0-9a-f]{64}$"}
    PublicKey: {type: string, pattern: "^[0-9a-f]{64}$"}
    OwnerName: {type: string, description: "An address, the name of a key or contact, or a hexadecimal public key. As a recipient, the last must be that of a key or contact."}
    Ledger: {type: integer, minimum: 0, maximum: 255}
    Ledgers: {type: array, items: {$ref: "#/components/schemas/Ledger"}}
    LedgerName: {type: [integer, string], description: A ledger number or operator name.}
    Quantity: {type: string, pattern: "^-?[0-9]+$", description: "Milligrams, or the smallest unit of a registered kind."}
    Amount: {type: string, pattern: "^-?[0-9]+([.][0-9]+)?$", description: "The quantity of a registered kind in its unit, such as 1000.00. Metal has none."}
    QuantityText: {type: string, description: "A number and a unit of mass, or an amount of a registered kind with its decimals or its code. It is never rounded.", examples: [25t, 12.5 kg, "1000.00"]}
    Duration: {type: string, examples: [500ms, 30s, 5m]}
    Time: {type: string, format: date-time}
    NextCursor: {type: [string, "null"]}
    File: {type: object, description: A file that is passed on unchanged.}

    Terms:
      type: object
      properties:
        reference: {type: string, description: Free text of at most 256 bytes.}
        deadline: {type: string, description: A duration of at most 1h after which the order can no longer be saved., default: 30s}
    Preconditions:
      type: object
      description: Each is one value for all inputs or an array with one per input. A mismatch gets status 409 and the code precondition_failed.
      properties:
        from_owner:
          type: [string, array]
          minItems: 1
          items: {$ref: "#/components/schemas/OwnerName"}
          description: The present owner. A transfer or merge that changes the owner needs it, unless the token can sign with only one key.
        expected_version: {type: [integer, string, array], minItems: 1, items: {type: [integer, string]}}
    OrderTerms:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}, {$ref: "#/components/schemas/Preconditions"}]
      properties:
        from_ledger: {type: [integer, string], description: The controller of all inputs. Without it every ledger is searched.}
        fast: {type: boolean, description: "Do not wait for the issuer; the outcome has depends_on. It has no effect on a merge, or on an order with several owners, sources or issuers."}
        confirmed: {type: boolean, description: "Wait for the issuers, which is the default except for a split by issuer. It excludes fast."}
        trust: {type: array, minItems: 1, items: {$ref: "#/components/schemas/LedgerName"}, description: Refuse the order if a label or the destination is outside these ledgers.}
        allow_tainted: {type: boolean, description: Accept tainted and disputed inputs.}
    Issue:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}]
      required: [ledger, owner, kind, quantity, warrant]
      properties:
        ledger: {$ref: "#/components/schemas/LedgerName"}
        owner: {$ref: "#/components/schemas/OwnerName"}
        kind: {type: string, examples: [copper/A]}
        quantity: {$ref: "#/components/schemas/QuantityText"}
        warrant: {type: string, description: The warrant number. A ledger issues each one once.}
        attributes: {type: object, additionalProperties: {type: string}}
        indivisible: {type: boolean, description: "The lot can never be split or merged, and keeps its warrant number."}
    Transfer:
      type: object
      allOf: [{$ref: "#/components/schemas/OrderTerms"}]
      required: [to_ledger]
      description: Has receipts, or kind with one from_owner. A merge takes none of quantity, holder, pay_kind and pay_amount.
      properties:
        kind: {type: string, description: "Select receipts of this kind. If no set has the quantity, the error is precondition_failed. A merge takes up to 1,024 small ones."}
        quantity: {$ref: "#/components/schemas/QuantityText"}
        holder: {$ref: "#/components/schemas/OwnerName", description: "Select whole receipts that are locked to this holder, who signs instead of from_owner."}
        pay_kind: {type: string, description: The kind in which to_owner pays from_owner in the same order.}
        pay_amount: {$ref: "#/components/schemas/QuantityText"}
        receipts: {type: array, minItems: 1, maxItems: 1024, items: {$ref: "#/components/schemas/ReceiptID"}}
        to_ledger: {$ref: "#/components/schemas/LedgerName"}
        to_owner: {$ref: "#/components/schemas/OwnerName"}
    Split:
      type: object
      allOf: [{$ref: "#/components/schemas/OrderTerms"}]
      required: [receipt]
      properties:
        receipt: {$ref: "#/components/schemas/ReceiptID"}
        quantities: {type: array, items: {$ref: "#/components/schemas/QuantityText"}, description: The remainder is the last output.}
        by_issuer: {type: boolean, description: Make one output per issuer instead.}
    ReceiptOperation:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}]
      required: [receipt]
      properties:
        receipt: {$ref: "#/components/schemas/ReceiptID"}
        ledger: {$ref: "#/components/schemas/LedgerName"}
    Redeem:
      type: object
      allOf: [{$ref: "#/components/schemas/ReceiptOperation"}, {$ref: "#/components/schemas/Preconditions"}]
    ReceiptIDs: {type: array, minItems: 1, items: {$ref: "#/components/schemas/ReceiptID"}}
    Selection:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}, {$ref: "#/components/schemas/Preconditions"}]
      required: [receipts]
      properties:
        receipts: {$ref: "#/components/schemas/ReceiptIDs", maxItems: 65536, description: "They stay at their ledgers. Each ledger and each 1,024 receipts take one order."}
        from_ledger: {$ref: "#/components/schemas/LedgerName", description: The controller of all receipts. Without it every ledger is searched.}
    Purpose: {enum: [pledge, delivery, load-out]}
    LockTerms:
      type: object
      properties:
        holder: {$ref: "#/components/schemas/OwnerName"}
        purpose: {$ref: "#/components/schemas/Purpose"}
        expires: {type: string, minLength: 1, examples: [12h, 90d], description: A duration from now. Without it the lock lasts until its holder ends it.}
    NewLock:
      type: object
      allOf: [{$ref: "#/components/schemas/Selection"}, {$ref: "#/components/schemas/LockTerms"}]
      required: [holder, purpose]
      properties:
        allow_tainted: {type: boolean, description: Accept tainted and disputed receipts.}
    NewFreeze: {type: object, allOf: [{$ref: "#/components/schemas/Selection"}], required: [reference], description: Every reader of the receipts sees the reference.}
    Reassignment:
      type: object
      allOf: [{$ref: "#/components/schemas/Selection"}]
      required: [to_owner]
      properties:
        to_owner: {$ref: "#/components/schemas/OwnerName"}
    Draft:
      type: object
      allOf: [{$ref: "#/components/schemas/OrderTerms"}, {$ref: "#/components/schemas/LockTerms"}]
      description: Has one of transfers or payments or both with to_ledger, redeem, split with quantities, lock with holder and purpose, unlock, freeze with reference, unfreeze, and reassign with to_owner. The receipts of the last five are at one ledger.
      properties:
        split: {$ref: "#/components/schemas/ReceiptID"}
        quantities: {type: array, items: {$ref: "#/components/schemas/QuantityText"}}
        lock: {$ref: "#/components/schemas/ReceiptIDs"}
        unlock: {$ref: "#/components/schemas/ReceiptIDs"}
        freeze: {$ref: "#/components/schemas/ReceiptIDs"}
        unfreeze: {$ref: "#/components/schemas/ReceiptIDs"}
        reassign: {$ref: "#/components/schemas/ReceiptIDs"}
        to_owner: {$ref: "#/components/schemas/OwnerName"}
        redeem: {$ref: "#/components/schemas/ReceiptID"}
        to_ledger: {$ref: "#/components/schemas/LedgerName"}
        transfers: {type: array, items: {$ref: "#/components/schemas/DraftTransfer"}}
        payments: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/Payment"}}
    Payment:
      type: object
      description: A quantity of cash or metal, whose receipts the gateway selects. The change returns to from_owner at to_ledger.
      required: [from_owner, to_owner, kind, quantity]
      properties:
        from_owner: {$ref: "#/components/schemas/OwnerName"}
        to_owner: {$ref: "#/components/schemas/OwnerName"}
        kind: {type: string}
        quantity: {$ref: "#/components/schemas/QuantityText"}
        holder: {$ref: "#/components/schemas/OwnerName"}
        from_ledger: {$ref: "#/components/schemas/LedgerName"}
    DraftTransfer:
      type: object
      allOf: [{$ref: "#/components/schemas/Preconditions"}]
      required: [receipt, to_owner]
      properties:
        receipt: {$ref: "#/components/schemas/ReceiptID"}
        to_owner: {$ref: "#/components/schemas/OwnerName"}
    NewKey:
      type: object
      required: [name]
      properties:
        name: {type: string}

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string}
            message: {type: string}
            unavailable_ledgers: {$ref: "#/components/schemas/Ledgers", description: The ledgers that a fail_fast request found down.}
    Failure:
      type: object
      required: [ledger, code, error]
      properties:
        code: {enum: [unavailable, permission_denied, certificate_refused]}
        ledger: {$ref: "#/components/schemas/Ledger"}
        error: {type: string, description: Why the result lacks this ledger's part.}
    Outcome:
      type: object
      required: [outcome, order_id, reason, receipts]
      properties:
        outcome: {enum: [SAVED, REFUSED, PENDING]}
        unknown_id: {type: boolean, description: "True if neither a ledger nor the gateway knows this order ID. The outcome holds for exactly that ID, and says nothing about the order that a mistyped one meant."}
        recorded: {type: boolean, description: "False if no ledger has a record of this order ID, which may be mistyped. Absent if that is unknown."}
        order_id: {$ref: "#/components/schemas/OrderID"}
        reference: {type: string, description: Absent if empty.}
        depends_on: {$ref: "#/components/schemas/Ledgers", description: "Only in a fast outcome. If one of these ledgers lies or is retired before the issuer registers the order, the whole order can be undone."}
        destination_retired: {type: boolean, description: "The destination is retired, and the issuers have given this outcome. The retirement gives the new owners of a SAVED order their metal."}
        reason: {type: string, description: "For REFUSED: a stable identifier, a colon and an explanation."}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
    Outcomes:
      description: The outcome of the first PENDING order, or else of the first REFUSED one, or else of the first. receipts has the outputs of all saved orders.
      allOf: [{$ref: "#/components/schemas/Outcome"}]
      required: [orders]
      properties:
        orders: {type: array, items: {$ref: "#/components/schemas/BatchOrder"}}
    BatchOrder:
      type: object
      required: [outcome, order_id, reason, ledger, receipt_ids]
      properties:
        outcome: {enum: [SAVED, REFUSED, PENDING]}
        order_id: {$ref: "#/components/schemas/OrderID"}
        reason: {type: string}
        ledger: {$ref: "#/components/schemas/Ledger"}
        receipt_ids: {$ref: "#/components/schemas/ReceiptIDs"}
    OwnerFreeze:
      description: receipts has all frozen receipts of the owner.
      allOf: [{$ref: "#/components/schemas/Outcomes"}]
      required: [unreached, unavailable_ledgers, suspended_until]
      properties:
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers"}
        suspended_until: {$ref: "#/components/schemas/Time", description: The ledgers refuse the owner's own orders until then.}
        unreached:
          type: array
          description: The receipts that the request saw and did not freeze. A spent one went in an order that had already settled. No order can freeze one whose issuer is retired.
          items:
            type: object
            required: [id, spent, issuer_retired, reason]
            properties: {id: {$ref: "#/components/schemas/ReceiptID"}, spent: {type: boolean}, issuer_retired: {type: boolean}, reason: {type: string}}
    ProvenTrade:
      allOf: [{$ref: "#/components/schemas/Outcome"}]
      required: [order, certified_by, height, settled_at]
      properties:
        order: {$ref: "#/components/schemas/Order"}
        certified_by: {$ref: "#/components/schemas/Ledger"}
        height: {type: integer}
        settled_at: {$ref: "#/components/schemas/Time"}
        uncertified_issuers: {type: array, items: {$ref: "#/components/schemas/Ledger"}, description: "The issuers of which the proof has no certificate. The trade then has depends_on."}
    Trade:
      type: object
      description: The body of the endpoint that op names, with two more fields. A receipt can also be written T#N, for output N, from 1, of the trade with id T.
      required: [id, op]
      properties:
        id: {type: string, maxLength: 256, description: The trade's idempotency key.}
        op: {enum: [issue, transfer, merge, split, redeem, endorse, lock, unlock, freeze, unfreeze, reassign]}
    BatchLine:
      oneOf:
        - {$ref: "#/components/schemas/TradeResult"}
        - {type: object, required: [summary], properties: {summary: {type: object, description: The count of each outcome., additionalProperties: {type: integer}}}}
    TradeResult:
      type: object
      required: [id, line, outcome]
      oneOf: [{$ref: "#/components/schemas/Outcome"}, {$ref: "#/components/schemas/Error"}]
      properties:
        id: {type: string}
        line: {type: integer}
        outcome: {enum: [SAVED, REFUSED, PENDING, SKIPPED, ERROR]}
        replayed: {type: boolean, description: An earlier request signed this trade.}
    EndorsementSelection:
      type: object
      allOf: [{$ref: "#/components/schemas/Terms"}]
      oneOf: [{required: [receipts]}, {required: [exposed_to]}]
      properties:
        receipts: {type: array, items: {$ref: "#/components/schemas/ReceiptID"}}
        exposed_to: {$ref: "#/components/schemas/LedgerName", description: Selects the endorsable receipts of this ledger's exposure.}
        ledger: {$ref: "#/components/schemas/LedgerName", description: "The controller. For exposed_to, the default is each ledger whose operator key the profile has."}
    Endorsements:
      type: object
      required: [outcome, order_ids, receipts, failures]
      properties:
        outcome: {enum: [SAVED, REFUSED, PENDING]}
        order_ids: {type: array, items: {$ref: "#/components/schemas/OrderID"}}
        receipts: {type: array, description: The endorsed receipts., items: {$ref: "#/components/schemas/Receipt"}}
        failures:
          type: array
          items:
            type: object
            required: [id, outcome, reason]
            properties: {id: {$ref: "#/components/schemas/ReceiptID"}, outcome: {enum: [REFUSED, PENDING]}, reason: {type: string}}
    Share:
      type: object
      required: [issuer, quantity]
      properties:
        issuer: {$ref: "#/components/schemas/Ledger"}
        quantity: {$ref: "#/components/schemas/Quantity"}
    Edge:
      type: object
      required: [from, to]
      properties:
        from: {$ref: "#/components/schemas/Ledger"}
        to: {$ref: "#/components/schemas/Ledger"}
    Label:
      type: object
      required: [ledgers, edges, removed]
      properties:
        ledgers: {type: array, items: {$ref: "#/components/schemas/Ledger"}, description: The ledgers that the holder must trust.}
        edges: {type: array, items: {$ref: "#/components/schemas/Edge"}}
        removed: {type: array, items: {$ref: "#/components/schemas/Ledger"}, description: The ledgers that were endorsed away.}
    Attribute:
      type: object
      required: [name, value]
      properties:
        name: {type: string}
        value: {type: string}
    Warrant:
      type: object
      required: [number]
      properties:
        number: {type: string}
        attributes: {type: array, items: {$ref: "#/components/schemas/Attribute"}}
    ReceiptTerms:
      type: object
      description: Each field is absent unless it applies.
      properties:
        lock:
          type: object
          description: The holder signs instead of the owner. An expired lock stays until the next order.
          required: [holder, holder_address, purpose, expires_at]
          properties:
            holder: {$ref: "#/components/schemas/PublicKey"}
            holder_address: {$ref: "#/components/schemas/Address"}
            purpose: {$ref: "#/components/schemas/Purpose"}
            expires_at: {type: [string, "null"], format: date-time}
        freeze:
          type: object
          description: Nobody can sell the receipt. The notice period runs from since.
          required: [reference, since]
          properties: {reference: {type: string}, since: {$ref: "#/components/schemas/Time"}}
        indivisible: {type: boolean}
    Receipt:
      type: object
      allOf: [{$ref: "#/components/schemas/ReceiptTerms"}]
      required: [id, version, status, kind, quantity, backing, owner, controller, confirmed, label, tainted_by, disputed_by]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        id: {$ref: "#/components/schemas/ReceiptID"}
        version: {type: integer}
        status: {enum: [ACTIVE, OUTGOING, MOVED, CONSUMED, REDEEMED, RECLAIMED, UNKNOWN]}
        retired_ledgers: {type: array, items: {type: integer}, description: The retired ledgers at which the search ended without a live record or a replacement.}
        reclaimed_as: {type: array, items: {type: string}, description: The receipts by which the issuers replaced this one after a retirement.}
        shares: {$ref: "#/components/schemas/RetiredShares"}
        reclaims_unknown_at: {type: array, items: {type: integer}, description: The ledgers that may have pruned the record of such a replacement.}
        kind: {type: string}
        quantity: {$ref: "#/components/schemas/Quantity"}
        backing: {type: array, items: {$ref: "#/components/schemas/Share"}}
        owner: {type: [string, "null"], description: "Null unless the status is ACTIVE or OUTGOING, or the receipt is that of a redemption's event or outcome."}
        owner_address: {type: [string, "null"], description: The address of owner.}
        controller: {type: [integer, "null"]}
        confirmed: {type: boolean}
        label: {$ref: "#/components/schemas/Label"}
        tainted_by: {$ref: "#/components/schemas/Ledgers"}
        disputed_by: {$ref: "#/components/schemas/Ledgers"}
        taint_unverified: {type: boolean, description: "A ledger of the label did not answer, or only the controller did, so tainted_by may be incomplete."}
        controller_unverified:
          type: boolean
          description: Set if this record, or an input of its order, may be forged. The issuer that the ID names has not registered it, and it claims to be confirmed or the real receipt may be at a ledger that did not answer.
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers", description: "The ledgers that were asked and did not answer. Without one of the two marks, the receipt does not depend on them."}
        moved_to: {$ref: "#/components/schemas/Ledger"}
        open_order_id: {$ref: "#/components/schemas/OrderID"}
        variant: {$ref: "#/components/schemas/Variant"}
        slot_key: {$ref: "#/components/schemas/SlotKey"}
        warrant: {$ref: "#/components/schemas/Warrant"}
    ProvenReceipt:
      type: object
      allOf: [{$ref: "#/components/schemas/Receipt"}]
      required: [certified_by, height, as_of]
      properties:
        certified_by: {$ref: "#/components/schemas/Ledger"}
        height: {type: integer}
        as_of: {$ref: "#/components/schemas/Time"}
    EventInput:
      type: object
      required: [id, version, ledger]
      properties:
        id: {$ref: "#/components/schemas/ReceiptID"}
        version: {type: integer}
        ledger: {$ref: "#/components/schemas/Ledger"}
    Event:
      type: object
      required: [type, description, ledger, height, time]
      properties:
        type: {enum: [issued, exported, settled, restored, rejected, endorsed, disputed, redeemed, stranded, reclaimed, retired, tainted]}
        retired_ledger: {type: integer, description: "In a `retired` event, which ends its `inputs`. Without any, it ends every receipt that earlier events have left at this ledger or exported to it."}
        reference: {type: string, description: "Absent if the reader may not see the order, or its ledger did not supply it."}
        tainted_by: {$ref: "#/components/schemas/Ledgers"}
        description: {type: string}
        ledger: {$ref: "#/components/schemas/Ledger"}
        height: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
        order_id: {$ref: "#/components/schemas/OrderID"}
        inputs: {type: array, items: {$ref: "#/components/schemas/EventInput"}}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        destination: {$ref: "#/components/schemas/Ledger"}
        reason: {type: string}
        warrant: {$ref: "#/components/schemas/Warrant"}
        dropped: {$ref: "#/components/schemas/Ledgers"}
        confirmed_by: {$ref: "#/components/schemas/Ledgers"}
        adopted: {$ref: "#/components/schemas/Ledgers"}
        disputed_by: {$ref: "#/components/schemas/Ledgers"}
    HistoryPage:
      type: object
      required: [events, pruned_ledgers, unavailable_ledgers, truncated, next_cursor]
      properties:
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers"}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        copies:
          type: object
          description: For each receipt ID on this page, the parameters that read the copy which this history concerns.
          additionalProperties:
            {type: object, required: [ledger], properties: {ledger: {$ref: "#/components/schemas/Ledger"}, variant: {$ref: "#/components/schemas/Variant"}}}
        last_state: {$ref: "#/components/schemas/Receipt", description: The receipt's latest live state in the events of all pages.}
        successors: {type: array, description: The outputs of the merge or split that consumed the receipt., items: {$ref: "#/components/schemas/Receipt"}}
        retired_ledgers: {$ref: "#/components/schemas/Ledgers"}
        shares: {$ref: "#/components/schemas/RetiredShares"}
        retired_steps:
          type: array
          description: The transfers, merges and splits at retired ledgers, as the issuers have recorded them.
          items:
            type: object
            properties:
              ledger: {$ref: "#/components/schemas/Ledger"}
              type: {type: string, enum: [transfer, merge, split]}
              version: {type: integer, description: The version that a transfer has produced.}
              owner_address: {type: string, description: The address of the owner after a transfer.}
              inputs: {type: array, items: {$ref: "#/components/schemas/ReceiptID"}}
              outputs: {type: array, items: {$ref: "#/components/schemas/ReceiptID"}}
        pruned_ledgers: {$ref: "#/components/schemas/Ledgers"}
        truncated: {type: boolean}
        controller_unverified: {type: boolean, description: As in the Receipt at which the history starts.}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    KindTotal:
      type: object
      description: The suspect part is tainted or disputed.
      required: [kind, receipt_count, quantity, suspect_count, suspect_quantity, locked_quantity, frozen_quantity]
      properties:
        amount: {$ref: "#/components/schemas/Amount"}
        kind: {type: string}
        receipt_count: {type: integer}
        quantity: {$ref: "#/components/schemas/Quantity"}
        suspect_count: {type: integer}
        suspect_quantity: {$ref: "#/components/schemas/Quantity"}
        suspect_amount: {$ref: "#/components/schemas/Amount"}
        locked_quantity: {$ref: "#/components/schemas/Quantity"}
        locked_amount: {$ref: "#/components/schemas/Amount"}
        frozen_quantity: {$ref: "#/components/schemas/Quantity"}
        frozen_amount: {$ref: "#/components/schemas/Amount"}
    Inexact:
      type: boolean
      description: The pages so far can show both the inputs and the outputs of a merge or split, or neither. Once set, it is set up to the last page.
    HoldingsPage:
      type: object
      required: [receipts, unavailable_ledgers, taint_unverified, inexact, next_cursor]
      properties:
        inexact: {$ref: "#/components/schemas/Inexact"}
        receipt_count: {type: integer, description: "The count of all pages. A long list has it and the totals only with the parameter totals."}
        totals_by_kind: {type: array, description: The totals of all pages., items: {$ref: "#/components/schemas/KindTotal"}}
        ledgers: {$ref: "#/components/schemas/Ledgers"}
        retired_ledgers: {$ref: "#/components/schemas/Ledgers", description: The other issuers replace their metal that was there. Metal that these issued is not replaced.}
        taint_unverified: {type: boolean, description: "A ledger of some label did not answer, or only the controller did, so that tainted_by may be incomplete."}
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers"}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    FeedPage:
      type: object
      required: [events, next_cursor, has_more, unavailable_ledgers]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next_cursor: {type: string}
        has_more: {type: boolean}
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers"}
        pruned_ledgers: {$ref: "#/components/schemas/Ledgers"}
        retired_ledgers: {$ref: "#/components/schemas/Ledgers", description: Their unread events are lost. A `retired` event ends the receipts there.}
    RetiredShares:
      type: array
      description: Which issuers' metal in the receipt a retirement has replaced, and which it has not. A retired issuer's metal is never replaced.
      items:
        type: object
        required: [issuer, quantity, status]
        properties:
          kind: {type: string, description: Absent for metal.}
          issuer: {$ref: "#/components/schemas/Ledger"}
          quantity: {$ref: "#/components/schemas/Quantity"}
          amount: {$ref: "#/components/schemas/Amount"}
          status: {enum: [replaced, issuer_retired, not_replaced, unknown]}
          replacement: {$ref: "#/components/schemas/ReceiptID"}
    WarrantMatches:
      type: object
      required: [events, failures]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        failures: {type: array, items: {$ref: "#/components/schemas/Failure"}}
        retired_ledgers: {$ref: "#/components/schemas/Ledgers", description: They were not searched.}
    Key:
      type: object
      required: [name, public_key, address]
      properties:
        name: {type: string}
        public_key: {$ref: "#/components/schemas/PublicKey"}
        address: {$ref: "#/components/schemas/Address"}
    Address: {type: string, pattern: "^tessera1[02-9ac-hj-np-z]{58}$", description: "A public key with a checksum, in Bech32m."}
    NewAccount:
      type: object
      required: [name, threshold, members]
      properties:
        name: {type: string}
        threshold: {type: integer, minimum: 1, maximum: 16}
        members: {type: array, minItems: 1, maxItems: 16, description: "Distinct single keys, in any order.", items: {$ref: "#/components/schemas/OwnerName"}}
    Account:
      allOf: [{$ref: "#/components/schemas/Key"}]
      required: [threshold, members]
      properties:
        threshold: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Address"}}
    AccountPage:
      type: object
      required: [accounts, next_cursor]
      properties:
        accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    Approval:
      type: object
      description: The signatures of one account's members.
      required: [address, threshold, missing_count, members]
      properties:
        address: {$ref: "#/components/schemas/Address"}
        threshold: {type: integer}
        missing_count: {type: integer, description: How many more members must sign.}
        members:
          type: array
          items: {type: object, required: [address, signed], properties: {address: {$ref: "#/components/schemas/Address"}, signed: {type: boolean}}}
    MigrationRequest:
      allOf: [{$ref: "#/components/schemas/Terms"}]
      required: [to_owner]
      properties:
        to_owner: {$ref: "#/components/schemas/OwnerName"}
        allow_tainted: {type: boolean, default: false}
        draft: {type: boolean, default: false, description: "Returns unsigned order files, with a default deadline of 30m, instead of submitting."}
    Migration:
      type: object
      description: It has files with draft, and otherwise outcome, moved_count and orders.
      required: [unmoved, unavailable_ledgers]
      properties:
        outcome: {enum: [SAVED, REFUSED, PENDING]}
        moved_count: {type: integer}
        orders: {type: array, items: {$ref: "#/components/schemas/BatchOrder"}}
        files: {type: array, items: {$ref: "#/components/schemas/File"}}
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers"}
        unmoved:
          type: array
          description: The reason holder marks a receipt that is locked to the old owner.
          items: {type: object, required: [id, reason], properties: {id: {$ref: "#/components/schemas/ReceiptID"}, reason: {enum: [outgoing, frozen, locked, tainted, holder]}}}
    KeyPage:
      type: object
      required: [keys, next_cursor]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    State:
      type: object
      allOf: [{$ref: "#/components/schemas/ReceiptTerms"}]
      required: [id, version, kind, backing, owner, controller, origin]
      properties:
        id: {$ref: "#/components/schemas/ReceiptID"}
        version: {type: integer}
        kind: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        backing: {type: array, items: {$ref: "#/components/schemas/Share"}}
        owner: {$ref: "#/components/schemas/PublicKey"}
        controller: {$ref: "#/components/schemas/Ledger"}
        origin: {type: string}
        owner_address: {$ref: "#/components/schemas/Address"}
        terms: {type: object, description: The terms as they are signed., properties: {warrant: {type: string, description: The number of an indivisible lot.}}}
    OrderItem:
      type: object
      required: [type, inputs, outputs]
      properties:
        type: {enum: [transfer, merge, split, redeem]}
        change: {enum: [lock, transfer-and-lock, unlock, holder-transfer, freeze, unfreeze, reassign], description: What a transfer does to the terms.}
        inputs: {type: array, items: {$ref: "#/components/schemas/State"}}
        outputs: {type: array, items: {$ref: "#/components/schemas/State"}}
    Order:
      type: object
      required: [order_id, reference, destination, deadline, mode, issuers, trusted, allow_tainted, items, net_changes, missing_signers]
      properties:
        net_changes:
          type: array
          description: What each owner gains or, if negative, gives, after its change.
          items:
            type: object
            required: [owner_address, kind, quantity, text]
            properties:
              owner_address: {type: string}
              kind: {type: string}
              quantity: {$ref: "#/components/schemas/Quantity"}
              amount: {$ref: "#/components/schemas/Amount"}
              text: {type: string, description: The quantity in the kind's unit.}
        unknown_kinds: {type: array, description: Kinds that look like codes but are not registered., items: {type: string}}
        order_id: {$ref: "#/components/schemas/OrderID"}
        reference: {type: string}
        destination: {$ref: "#/components/schemas/Ledger"}
        deadline: {$ref: "#/components/schemas/Time"}
        mode: {enum: [fast, confirmed]}
        issuers: {$ref: "#/components/schemas/Ledgers"}
        earlier_release: {type: boolean, description: "An earlier release created the order, so no ledger accepts it any more."}
        trusted: {$ref: "#/components/schemas/Ledgers"}
        allow_tainted: {type: boolean}
        items: {type: array, items: {$ref: "#/components/schemas/OrderItem"}}
        missing_signers: {type: array, items: {$ref: "#/components/schemas/PublicKey"}}
        approvals: {type: array, description: The signers that are accounts whose definitions are in the file., items: {$ref: "#/components/schemas/Approval"}}
        cancel_approvals: {type: array, description: The accounts whose members have begun to sign a cancellation., items: {$ref: "#/components/schemas/Approval"}}
    DescribedOrder:
      type: object
      required: [order, signers, file]
      properties:
        signers:
          type: array
          items:
            type: object
            required: [public_key, address, role, signed]
            properties:
              public_key: {$ref: "#/components/schemas/PublicKey"}
              address: {$ref: "#/components/schemas/Address"}
              role: {type: string, description: For people.}
              signed: {type: boolean}
        order: {$ref: "#/components/schemas/Order"}
        file: {$ref: "#/components/schemas/File"}
    LedgerInfo:
      type: object
      required: [ledger, operator, policies]
      properties:
        ledger: {$ref: "#/components/schemas/Ledger"}
        operator: {type: string}
        retired: {type: boolean}
        policies: {$ref: "#/components/schemas/Policies"}
    Policies:
      type: [object, "null"]
      description: The ledger's current policy, or null if no quorum of its replicas reported it in time.
      required: [version, manual_endorsement, require_confirmed, accepted_sources]
      properties:
        version: {type: integer, description: The number of changes by the operator.}
        manual_endorsement: {type: boolean}
        require_confirmed: {type: boolean}
        accepted_sources: {$ref: "#/components/schemas/Ledgers"}
    Network:
      type: object
      required: [network, manifest_version, notice_period_seconds, ledgers, kinds]
      properties:
        kinds:
          type: array
          description: The registered kinds. Every other kind is metal. A receipt of one that lacks exactly one permitted issuer has the kind invalid:CODE.
          items:
            type: object
            required: [kind, decimals, issuers]
            properties:
              kind: {type: string}
              decimals: {type: integer}
              issuers: {$ref: "#/components/schemas/Ledgers"}
        notice_period_seconds: {type: integer, description: How long a receipt is frozen before it can be reassigned.}
        network: {type: string}
        manifest_version: {type: integer}
        ledgers: {type: array, items: {$ref: "#/components/schemas/LedgerInfo"}}
    ReplicaStatus:
      type: object
      required: [replica, reachable, ready, leader, height, requests_committed]
      properties:
        replica: {type: integer}
        reachable: {type: boolean}
        ready: {type: boolean}
        cause: {type: string}
        leader: {type: boolean}
        height: {type: integer}
        requests_committed: {type: integer}
        shedding_cause: {type: string, description: Why the replica admits no new orders.}
        limited_issuers: {type: array, items: {type: integer}, description: The issuers of which the replica has no memory for more receipts.}
        missing_height: {type: integer, description: The highest block that the archive lacks.}
        copying_history: {type: boolean, description: Whether the replica is copying that block from its peers.}
        binary_version: {type: string}
        rules_version: {type: integer}
    ChannelBacklog:
      type: object
      required: [peer, batch_count, bytes, stalled_seconds]
      properties:
        peer: {$ref: "#/components/schemas/Ledger"}
        batch_count: {type: integer}
        bytes: {type: integer}
        stalled_seconds: {type: number}
    StuckOrder:
      type: object
      required: [order_id, waits_for, ledgers]
      properties:
        order_id: {$ref: "#/components/schemas/OrderID"}
        waits_for: {enum: [decision, export, confirmation, other_order]}
        ledgers: {$ref: "#/components/schemas/Ledgers"}
    LedgerStatus:
      type: object
      required: [ledger, operator, ready, replicas, channels, open_order_count, stuck_orders, faulty_ledgers]
      properties:
        ledger: {$ref: "#/components/schemas/Ledger"}
        operator: {type: string}
        ready: {type: boolean}
        faulty: {type: boolean, description: The gateway has verified evidence or a declaration against the ledger.}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
        policies: {$ref: "#/components/schemas/Policies"}
        disputed_ledgers: {$ref: "#/components/schemas/Ledgers"}
        backlog_error: {type: string, description: Why the remaining fields are unknown.}
        backlog_error_code: {enum: [unavailable, permission_denied, certificate_refused]}
        channels: {type: array, items: {$ref: "#/components/schemas/ChannelBacklog"}}
        open_order_count: {type: integer}
        stuck_orders: {type: array, items: {$ref: "#/components/schemas/StuckOrder"}}
        faulty_ledgers: {$ref: "#/components/schemas/Ledgers"}
    Status:
      type: object
      required: [ledgers]
      properties:
        ledgers: {type: array, items: {$ref: "#/components/schemas/LedgerStatus"}}
        binary_version: {type: string, description: The gateway's version.}
        manifest_version: {type: integer}
        retired: {$ref: "#/components/schemas/Ledgers"}
        certificate_expiry: {$ref: "#/components/schemas/Time"}
    Incident:
      type: object
      required: [accused, kind, description]
      properties:
        accused: {$ref: "#/components/schemas/Ledger"}
        kind: {type: string}
        description: {type: string}
        committed_by: {$ref: "#/components/schemas/Ledgers"}
        committed_at: {$ref: "#/components/schemas/Time"}
    Dispute:
      type: object
      description: A ledger that has left an auditor's challenge unanswered. The ledgers in reported_by dispute their receipts whose labels name it.
      required: [accused, description, reported_by]
      properties:
        accused: {$ref: "#/components/schemas/Ledger"}
        description: {type: string}
        reported_by: {$ref: "#/components/schemas/Ledgers"}
    Incidents:
      type: object
      required: [incidents, disputes, failures]
      properties:
        disputes: {type: array, items: {$ref: "#/components/schemas/Dispute"}}
        incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
        failures: {type: array, items: {$ref: "#/components/schemas/Failure"}}
    ExposureClass: {enum: [endorsable, unconfirmed, controlled, issued]}
    ExposureTotal:
      type: object
      required: [class, kind, receipt_count, quantity]
      properties:
        class: {$ref: "#/components/schemas/ExposureClass"}
        kind: {type: string}
        owner: {$ref: "#/components/schemas/PublicKey"}
        receipt_count: {type: integer}
        quantity: {$ref: "#/components/schemas/Quantity"}
        amount: {$ref: "#/components/schemas/Amount"}
    ExposedReceipt:
      type: object
      allOf: [{$ref: "#/components/schemas/ReceiptTerms"}]
      required: [id, class, kind, quantity, owner, controller]
      properties:
        id: {$ref: "#/components/schemas/ReceiptID"}
        class: {$ref: "#/components/schemas/ExposureClass"}
        kind: {type: string}
        quantity: {$ref: "#/components/schemas/Quantity"}
        amount: {$ref: "#/components/schemas/Amount"}
        owner: {$ref: "#/components/schemas/PublicKey"}
        owner_address: {$ref: "#/components/schemas/Address"}
        controller: {$ref: "#/components/schemas/Ledger"}
        slot_key: {$ref: "#/components/schemas/SlotKey"}
        variant: {$ref: "#/components/schemas/Variant"}
    Variant:
      type: integer
      description: A checksum of a live receipt's kind and backing. With the parameter `ledger`, it selects that copy among the records of an ID.
    SlotKey:
      type: string
      description: Present if a forgery shares the ID at this ledger. With the parameter `ledger`, it selects this record in place of the ID.
    ExposurePage:
      type: object
      required: [ledger, receipts, failures, inexact, next_cursor]
      properties:
        inexact: {$ref: "#/components/schemas/Inexact"}
        ledger: {$ref: "#/components/schemas/Ledger"}
        receipt_count: {type: integer, description: "The count of all pages. A long list has it and the totals only with the parameter totals."}
        totals_by_kind: {type: array, items: {$ref: "#/components/schemas/ExposureTotal"}}
        totals_by_owner: {type: array, items: {$ref: "#/components/schemas/ExposureTotal"}}
        receipts: {type: array, items: {$ref: "#/components/schemas/ExposedReceipt"}}
        failures: {type: array, items: {$ref: "#/components/schemas/Failure"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    Balance:
      type: object
      required: [issuer, kind, outstanding, held, difference]
      properties:
        issuer: {$ref: "#/components/schemas/Ledger"}
        kind: {type: string}
        outstanding: {$ref: "#/components/schemas/Quantity"}
        outstanding_amount: {$ref: "#/components/schemas/Amount"}
        held: {$ref: "#/components/schemas/Quantity"}
        held_amount: {$ref: "#/components/schemas/Amount"}
        difference: {$ref: "#/components/schemas/Quantity"}
        difference_amount: {$ref: "#/components/schemas/Amount"}
        void: {$ref: "#/components/schemas/Quantity"}
        void_amount: {$ref: "#/components/schemas/Amount"}
        receipts: {type: array, items: {type: object}, description: The receipts that may be behind a difference.}
    StatementScope:
      type: object
      required: [as_of, unavailable_ledgers, missing]
      properties:
        as_of: {$ref: "#/components/schemas/Time"}
        unavailable_ledgers: {$ref: "#/components/schemas/Ledgers", description: The ledgers of missing.}
        missing:
          type: array
          description: The statement is complete only if this is empty.
          items:
            type: object
            required: [ledger, code, message]
            properties:
              ledger: {$ref: "#/components/schemas/Ledger"}
              code: {enum: [unavailable, not_committed, pruned, retired]}
              message: {type: string}
        retired_ledgers: {$ref: "#/components/schemas/Ledgers"}
        earlier_times:
          type: object
          description: By ledger number, the end of each part that ends before as_of because another ledger's clock was ahead.
          additionalProperties: {$ref: "#/components/schemas/Time"}
    HoldingsStatement:
      type: object
      allOf: [{$ref: "#/components/schemas/StatementScope"}]
      required: [ledgers, receipt_count, totals_by_kind, receipts, next_cursor]
      properties:
        ledgers: {$ref: "#/components/schemas/Ledgers"}
        receipt_count: {type: integer}
        next_cursor: {type: "null"}
        totals_by_kind:
          type: array
          items:
            type: object
            required: [kind, receipt_count, quantity, locked_quantity, frozen_quantity]
            properties:
              kind: {type: string}
              receipt_count: {type: integer}
              quantity: {$ref: "#/components/schemas/Quantity"}
              amount: {$ref: "#/components/schemas/Amount"}
              locked_quantity: {$ref: "#/components/schemas/Quantity"}
              locked_amount: {$ref: "#/components/schemas/Amount"}
              frozen_quantity: {$ref: "#/components/schemas/Quantity"}
              frozen_amount: {$ref: "#/components/schemas/Amount"}
        receipts: {type: array, items: {$ref: "#/components/schemas/StatementReceipt"}}
    StatementReceipt:
      type: object
      allOf: [{$ref: "#/components/schemas/ReceiptTerms"}]
      required: [id, version, kind, quantity, backing, owner, owner_address, controller, status]
      properties:
        id: {$ref: "#/components/schemas/ReceiptID"}
        version: {type: integer}
        kind: {type: string}
        quantity: {$ref: "#/components/schemas/Quantity"}
        amount: {$ref: "#/components/schemas/Amount"}
        backing: {$ref: "#/components/schemas/Receipt/properties/backing"}
        owner: {type: string}
        owner_address: {type: string}
        controller: {$ref: "#/components/schemas/Ledger"}
        status: {enum: [ACTIVE, OUTGOING], description: An OUTGOING receipt was in an order that had not settled.}
        warrant: {$ref: "#/components/schemas/Receipt/properties/warrant"}
    Stock:
      type: object
      allOf: [{$ref: "#/components/schemas/StatementScope"}]
      required: [rows]
      properties:
        rows:
          type: array
          items:
            type: object
            required: [issuer, kind, quantity, locked, frozen]
            properties:
              issuer: {$ref: "#/components/schemas/Ledger"}
              kind: {type: string}
              quantity: {$ref: "#/components/schemas/Quantity", description: Issued less redeemed.}
              amount: {$ref: "#/components/schemas/Amount"}
              locked: {$ref: "#/components/schemas/Quantity"}
              locked_amount: {$ref: "#/components/schemas/Amount"}
              frozen: {$ref: "#/components/schemas/Quantity"}
              frozen_amount: {$ref: "#/components/schemas/Amount"}
    Reconciliation:
      type: object
      required: [balances, difference_count]
      properties:
        balances: {type: array, items: {$ref: "#/components/schemas/Balance"}}
        difference_count: {type: integer}
