openapi: 3.1.0
info:
  title: Tidemark risk desk
  version: '1'
  description: >-
    Every node serves the whole API. Money, prices and rates are exact decimal strings. An operation's tag is the least
    role that may call it. A list continues while its `next_cursor` is not null.
servers:
  - url: /api/v1
security:
  - token: []
tags:
  - name: member
    description: >-
      Any token. A member's user reaches only its own member and accounts. With a list of accounts it cannot read the member's
      credit, statements or transfers. A viewer or a read-only user changes nothing.
  - { name: risk, description: 'A risk user, for its own member; an operator; for a query of records also a read-only user.' }
  - { name: read_only, description: A read-only user or an operator. }
  - { name: price_feed, description: 'A price feed or an operator. A price feed may otherwise read only /user, /exchange and /spreads.' }
  - { name: operator, description: An operator. The change is recorded with its name. }
paths:
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document
      tags: [member]
      responses:
        '200':
          description: Success
          content:
            application/yaml: {}
        default: { $ref: '#/components/responses/Error' }
  /user:
    get:
      operationId: getUser
      summary: The token's holder
      tags: [member]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/User' } }
        default: { $ref: '#/components/responses/Error' }
  /exchange:
    get:
      operationId: getExchange
      summary: The trading day, products and contracts
      tags: [member]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/Exchange' } }
        default: { $ref: '#/components/responses/Error' }
  /members:
    get:
      operationId: listMembers
      summary: All members' figures, with every trade and mark so far unless the header Tidemark-Figures-Current is false
      tags: [read_only]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/MemberPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: addMember
      summary: Add a member without funds
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewMember' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}:
    get:
      operationId: getCredit
      summary: A member's figures as of its latest correction, and where its credit is
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/Credit' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/accounts:
    get:
      operationId: listAccounts
      summary: A member's accounts
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/AccountPage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/orders:
    get:
      operationId: listOrders
      summary: A member's live orders
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/OrderPage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/cancel-all:
    post:
      operationId: cancelAllOrders
      summary: Cancel the orders of a member or an account at the engines, also while their gateway is lost
      description: For the member itself and for operators. A read-only user gets status 403.
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                account: { type: [string, 'null'], description: Omit it for all of the member's accounts }
      responses:
        '200':
          description: No order that was accepted before the request can trade
          content:
            application/json:
              schema:
                type: object
                required: [awaited_gateways]
                properties:
                  awaited_gateways:
                    type: array
                    items: { type: string }
                    description: Until such a gateway has acknowledged, the engines also cancel its later orders of the member or account
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/positions:
    get:
      operationId: listPositions
      summary: A member's positions
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/PositionPage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/statements/{day}:
    get:
      operationId: getStatement
      summary: A member's statement of a settled day
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/StatementPage' } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/fills/{day}:
    get:
      operationId: listFills
      summary: A member's fills of a trading day
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success. With CSV, the page's other fields are in headers such as Tidemark-Next-Cursor
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ArchivePage'
                properties: { rows: { items: { $ref: '#/components/schemas/Fill' } } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/transfers/{day}:
    get:
      operationId: listTransfers
      summary: A member's applied transfers of a trading day
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success. With CSV, the page's other fields are in headers such as Tidemark-Next-Cursor
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ArchivePage'
                properties: { rows: { items: { $ref: '#/components/schemas/AppliedTransfer' } } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/account-profits/{day}:
    get:
      operationId: listAccountProfits
      summary: Each account's profit of a settled day
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success. With CSV, the page's other fields are in headers such as Tidemark-Next-Cursor
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ArchivePage'
                properties: { rows: { items: { $ref: '#/components/schemas/AccountProfit' } } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/settled-positions/{day}:
    get:
      operationId: listSettledPositions
      summary: Each account's positions at a settlement
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success. With CSV, the page's other fields are in headers such as Tidemark-Next-Cursor
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/ArchivePage'
                properties: { rows: { items: { $ref: '#/components/schemas/SettledPosition' } } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/order-history:
    get:
      operationId: readOrderHistory
      summary: The recorded events of one order, rejects included
      description: Status 503 from a node that has no order trail
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - { name: account, in: query, required: true, schema: { $ref: '#/components/schemas/Name' } }
        - { name: order_id, in: query, required: true, schema: { type: integer, format: int64 } }
        - { name: from, in: query, description: The first UTC date. By default six days before `to`, schema: { type: string, format: date } }
        - { name: to, in: query, description: 'The last of at most 31 UTC dates. By default six days after `from`, or else today', schema: { type: string, format: date } }
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/OrderHistory' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/deposits:
    post:
      operationId: depositFunds
      summary: Deposit
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Transfer' } } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/Transfer' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/withdrawals:
    post:
      operationId: withdrawFunds
      summary: Withdraw, once every slice of the member is recalled
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Transfer' } } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/Transfer' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/close-exemption:
    put:
      operationId: setCloseExemption
      summary: Let a member's closes pass without funds until the next settlement, or end that
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/CloseExemption' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/gain-releases:
    post:
      operationId: releaseGains
      summary: Let a member withdraw its settlement gains so far, although some member's cash is negative
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/token:
    put:
      operationId: setMemberToken
      summary: Replace a member's token
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewToken' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /account-limits:
    get:
      operationId: listAccountLimits
      summary: The limits of all accounts, at both levels
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/AccountLimitPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: setAccountLimits
      summary: Change the exchange's account limits, all or none
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountLimitUpdates' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/account-limits:
    get:
      operationId: listMemberAccountLimits
      summary: The limits of a member's accounts, at both levels
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/account'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/AccountLimitPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: setMemberAccountLimits
      summary: Change a member's own account limits, all or none
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountLimitUpdates' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /account-limits/dry-run:
    post:
      operationId: checkAccountLimits
      summary: Validate a change of account limits without making it
      tags: [operator]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountLimitUpdates' } } }
      responses:
        '200':
          description: The change is valid
          content:
            application/json: { schema: { type: object, required: [account_count], properties: { account_count: { type: integer } } } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/account-limits/dry-run:
    post:
      operationId: checkMemberAccountLimits
      summary: Validate a change of account limits without making it
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountLimitUpdates' } } }
      responses:
        '200':
          description: The change is valid
          content:
            application/json: { schema: { type: object, required: [account_count], properties: { account_count: { type: integer } } } }
        default: { $ref: '#/components/responses/Error' }
  /protections:
    get:
      operationId: listProtections
      summary: The price bands, maximum order values and rate limits
      tags: [read_only]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/ProtectionPage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/protections:
    get:
      operationId: listMemberProtections
      summary: The price bands and maximum order values, and the member's rate limit
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/ProtectionPage' } }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/price-band:
    put:
      operationId: setPriceBand
      summary: Set a product's price band around the mark
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ticks]
              properties:
                ticks: { type: integer, format: int64 }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
    delete:
      operationId: removePriceBand
      summary: Remove a product's price band around the mark
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/max-order-value:
    put:
      operationId: setMaxOrderValue
      summary: Set a product's maximum order value
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [value]
              properties:
                value: { $ref: '#/components/schemas/Money' }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
    delete:
      operationId: removeMaxOrderValue
      summary: Remove a product's maximum order value
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/rate-limit:
    put:
      operationId: setRateLimit
      summary: Set a member's rate limit at each gateway
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests_per_second]
              properties:
                requests_per_second: { type: integer, format: int64 }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
    delete:
      operationId: removeRateLimit
      summary: Remove a member's rate limit at each gateway
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/users:
    get:
      operationId: listMemberUsers
      summary: A member's users
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/UserPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: addMemberUser
      summary: Add a member's user
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewUser' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/users/{user}:
    put:
      operationId: changeMemberUser
      summary: Change the rights of a member's user, other than the caller
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/UserRights' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
    delete:
      operationId: removeMemberUser
      summary: Remove a member's user, other than the caller
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/users/{user}/token:
    put:
      operationId: setMemberUserToken
      summary: Replace the token of a member's user
      description: Replacing the caller's own token fails the request. Repeat it with the new token and the same key.
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewToken' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /users:
    get:
      operationId: listAllUsers
      summary: All users
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/UserPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: addExchangeUser
      summary: Add an operator or a read-only user
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewUser' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /users/{user}:
    put:
      operationId: changeExchangeUser
      summary: Change the rights of an operator or a read-only user, other than the caller
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/UserRights' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
    delete:
      operationId: removeExchangeUser
      summary: Remove an operator or a read-only user, other than the caller
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /users/{user}/token:
    put:
      operationId: setExchangeUserToken
      summary: Replace the token of an operator or a read-only user
      description: Replacing the caller's own token fails the request. Repeat it with the new token and the same key.
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/user'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewToken' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /accounts:
    post:
      operationId: addAccounts
      summary: Add all of the accounts, or none
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewAccounts' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /contracts/{contract}/mark:
    put:
      operationId: setMark
      summary: Set a mark
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/contract'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Mark' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/margin-rate:
    put:
      operationId: setMarginRate
      summary: Set a margin rate
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/MarginRate' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/position-limit:
    put:
      operationId: setPositionLimit
      summary: Set a position limit
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/PositionLimit' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/max-order-quantity:
    put:
      operationId: setMaxOrderQuantity
      summary: Set the maximum order size
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/MaxOrderQuantity' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /leads:
    get:
      operationId: listLeads
      summary: The contract that each product's marks follow
      tags: [read_only]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/LeadPage' } }
        default: { $ref: '#/components/responses/Error' }
    post:
      operationId: setLead
      summary: Make a contract the lead of its product, until it expires
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/NewLead' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/mark-volume:
    put:
      operationId: setMarkVolume
      summary: Set the full-size lots that trades or quotes need to move the marks
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/MarkVolume' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/mark-source:
    put:
      operationId: setMarkSource
      summary: Set whether trades or an outside feed move the marks
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, additionalProperties: false, required: [source], properties: { source: { enum: [trades, feed] } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /feed-marks:
    post:
      operationId: sendFeedMarks
      summary: Send a batch of an outside price feed
      description: It needs no key, because a product ignores a batch that is not newer than its latest. The response takes at most 0.4 s.
      tags: [price_feed]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/FeedMarks' } } }
      responses:
        '200':
          description: The batch is valid. Check which rows were applied
          content:
            application/json: { schema: { $ref: '#/components/schemas/FeedReceipt' } }
        default: { $ref: '#/components/responses/Error' }
  /mark-confirmations:
    post:
      operationId: confirmMarks
      summary: Let withdrawals count on the current marks, without moving them
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/MarkConfirmation' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/halt:
    put:
      operationId: setProductHalt
      summary: Halt or resume a product. Resting orders stay, and can be cancelled
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Halt' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /market/halt:
    put:
      operationId: setMarketHalt
      summary: Halt or resume the whole market. The halts of single products stay as they are
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Halt' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /listings:
    post:
      operationId: addListings
      summary: Add all of the products, contracts and spreads, or none
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Listings' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /spreads:
    get:
      operationId: listSpreads
      summary: The spreads by priority
      tags: [member]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/SpreadPage' } }
        default: { $ref: '#/components/responses/Error' }
    put:
      operationId: setSpread
      summary: Change the credit rate of the spread with these legs
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/SpreadRow' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /spread-removals:
    post:
      operationId: removeSpread
      summary: Remove the spread with these legs
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/SpreadLegs' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /products/{product}/calendar-charge:
    put:
      operationId: setCalendarCharge
      summary: Set a product's calendar charge
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/product'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/CalendarCharge' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /accounts/{account}/liquidations:
    post:
      operationId: liquidatePosition
      summary: Send an immediate-or-cancel close that passes a kill switch. Without a price it is a market order
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/pathAccount'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Liquidation' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /trade-busts:
    post:
      operationId: bustTrade
      summary: Reverse a trade of the current trading day on both sides
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/TradeBust' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /trades:
    post:
      operationId: enterTrade
      summary: Book a trade off the book. An effect is auto by default
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/EnteredTrade' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /position-transfers:
    post:
      operationId: transferPosition
      summary: Move lots between accounts, by default at the mark
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/PositionTransfer' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /accounts/{account}/gateway:
    put:
      operationId: moveAccount
      summary: Move an account to another gateway. Its live orders are cancelled
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/pathAccount'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountGateway' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /account-moves:
    post:
      operationId: moveAllAccounts
      summary: Move all accounts of a live or lost gateway to another one
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountMove' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /accounts/{account}/group:
    put:
      operationId: setGroup
      summary: Move an account and its held lots to another group. Its live orders are cancelled
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/pathAccount'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/AccountGroup' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /price-limits:
    post:
      operationId: setPriceLimits
      summary: Replace today's price limits of all of the contracts, or of none
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/PriceLimits' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /limits:
    get:
      operationId: listLimits
      summary: The position limits with the largest fraction held or working
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/limitScope'
        - $ref: '#/components/parameters/limitOwner'
        - $ref: '#/components/parameters/partial'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/LimitPage' } }
        default: { $ref: '#/components/responses/Error' }
  /warnings:
    get:
      operationId: listAllWarnings
      summary: All members' warnings, newest first
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/history'
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/LimitUsePage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/warnings:
    get:
      operationId: listWarnings
      summary: A member's margin call, and its funds and limits that are 70% or 90% used
      description: A user with a list of accounts gets only those accounts' rows.
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/history'
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/LimitUsePage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/usage:
    get:
      operationId: listUsage
      summary: The use of a member's funds, and of its, its groups' and its accounts' limits
      description: A user with a list of accounts gets only those accounts' rows.
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - $ref: '#/components/parameters/account'
        - { name: product, in: query, description: 'Selects its position limits, also unused ones', schema: { type: string } }
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/LimitUsePage' } }
        default: { $ref: '#/components/responses/Error' }
  /members/{member}/order-preview:
    get:
      operationId: previewOrder
      summary: What a new order would freeze, and the first check that it would fail
      description: It reserves nothing. For a user with a list of accounts, it omits the member's and the group's limits.
      tags: [member]
      parameters:
        - $ref: '#/components/parameters/member'
        - { name: account, in: query, required: true, schema: { type: string } }
        - { name: contract, in: query, required: true, schema: { type: string } }
        - { name: side, in: query, required: true, schema: { enum: [buy, sell] } }
        - { name: effect, in: query, schema: { enum: [open, close, auto], default: auto } }
        - { name: quantity, in: query, required: true, schema: { type: integer, minimum: 1 } }
        - { name: price, in: query, description: Omitted for a market order, schema: { $ref: '#/components/schemas/Decimal' } }
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/OrderPreview' } }
        default: { $ref: '#/components/responses/Error' }
  /kill-switches:
    get:
      operationId: listKillSwitches
      summary: The engaged kill switches
      tags: [risk]
      responses:
        '200':
          description: Success
          headers:
            Tidemark-Ledger-Time:
              description: The time of this list, for the header of the same name in a change
              schema: { type: string }
          content:
            application/json: { schema: { $ref: '#/components/schemas/KillSwitchPage' } }
        default: { $ref: '#/components/responses/Error' }
  /ledger-time:
    get:
      operationId: getLedgerTime
      summary: The nanoseconds on the ledger's clock, for the header Tidemark-Ledger-Time
      tags: [risk]
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema: { type: object, required: [ledger_time], properties: { ledger_time: { type: string } } }
        default: { $ref: '#/components/responses/Error' }
  /kill-switches/{scope}/{id}:
    put:
      operationId: setKillSwitch
      summary: Block new orders and cancel the live ones, or release the block
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/scope'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/KillSwitchState' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /settlements:
    post:
      operationId: settleDay
      summary: Settle the trading day and start the next
      tags: [operator]
      parameters:
        - $ref: '#/components/parameters/idempotencyKey'
        - $ref: '#/components/parameters/ledgerTime'
        - $ref: '#/components/parameters/decisionOrder'
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Settlement' } } }
      responses:
        '200': { $ref: '#/components/responses/Completed' }
        '202': { $ref: '#/components/responses/InProgress' }
        default: { $ref: '#/components/responses/Error' }
  /settlements/dry-run:
    post:
      operationId: previewSettlement
      summary: Check a settlement and list each member's gain or loss, without changing anything
      tags: [operator]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: '#/components/schemas/Settlement' } } }
      responses:
        '200':
          description: Success
          content: { application/json: { schema: { $ref: '#/components/schemas/SettlementEffectPage' } } }
        default: { $ref: '#/components/responses/Error' }
  /statements/{day}:
    get:
      operationId: listStatements
      summary: All members' statements of a settled day
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/day'
        - $ref: '#/components/parameters/format'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/StatementPage' } }
            text/csv: { schema: { type: string } }
        default: { $ref: '#/components/responses/Error' }
  /changes:
    get:
      operationId: listChanges
      summary: Commands and transfers, newest first
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/partial'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/ChangePage' } }
        default: { $ref: '#/components/responses/Error' }
  /changes/{key}:
    get:
      operationId: getChange
      summary: The command with an idempotency key
      tags: [risk]
      parameters:
        - $ref: '#/components/parameters/key'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/Change' } }
        default: { $ref: '#/components/responses/Error' }
  /overview/members:
    get:
      operationId: getMemberOverview
      summary: All members' figures as of their latest correction, cached for 1 s
      tags: [read_only]
      parameters:
        - $ref: '#/components/parameters/partial'
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/MemberOverview' } }
        default: { $ref: '#/components/responses/Error' }
  /overview/gateways:
    get:
      operationId: getGatewayOverview
      summary: The reachable gateways' counters, rejects and latency, cached for 1 s
      tags: [read_only]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/GatewayOverview' } }
        default: { $ref: '#/components/responses/Error' }
  /overview/nodes:
    get:
      operationId: getNodeOverview
      summary: Every replica's health, cached for 1 s
      tags: [read_only]
      responses:
        '200':
          description: Success
          content:
            application/json: { schema: { $ref: '#/components/schemas/NodeOverview' } }
        default: { $ref: '#/components/responses/Error' }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    pathAccount: { name: account, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    member: { name: member, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    user: { name: user, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    contract: { name: contract, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    product: { name: product, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    scope: { name: scope, in: path, required: true, schema: { type: string, enum: [member, group, account] } }
    id: { name: id, in: path, required: true, schema: { $ref: '#/components/schemas/Name' } }
    day: { name: day, in: path, required: true, schema: { type: integer, format: int64 } }
    key: { name: key, in: path, required: true, schema: { type: string } }
    account: { name: account, in: query, schema: { type: string } }
    cursor: { name: cursor, in: query, description: The previous page's next_cursor, schema: { type: string } }
    history: { name: history, in: query, description: 'Lists the latest 10 changes of each level, with the ends', schema: { type: boolean, default: false } }
    partial:
      name: partial
      in: query
      description: Skips an unreachable gateway or shard and names it in `unreachable_groups`, instead of failing with status 503
      schema: { type: boolean, default: false }
    format: { name: format, in: query, schema: { type: string, enum: [json, csv], default: json } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
    limitScope: { name: scope, in: query, schema: { type: string, enum: [member, group] } }
    limitOwner: { name: id, in: query, description: Requires scope, schema: { type: string } }
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repetition with the same key gets the first result and changes nothing. Random if omitted.
      schema: { type: string, pattern: '^[A-Za-z0-9_.:-]{1,128}$' }
    ledgerTime:
      name: Tidemark-Ledger-Time
      in: header
      description: >-
        A ledger time from before the decision. The change is rejected if another sender has since changed the same setting,
        unless it is a block, a halt or the revocation of an exemption. Default: when the node reads the request.
      schema: { type: string }
    decisionOrder:
      name: Tidemark-Decision-Order
      in: header
      description: >-
        `SENDER:NUMBER`, with a number that increases with each decision. Of a user's changes with one sender, the highest
        number stands, in whichever order they arrive. Requires `Tidemark-Ledger-Time`.
      schema: { type: string, pattern: '^[!-~]{1,128}:[0-9]+$' }
  responses:
    Completed:
      description: The change is in force everywhere
      content: { application/json: { schema: { $ref: '#/components/schemas/Change' } } }
    InProgress:
      description: The change is committed, but a group has not applied it after 30 s. Poll the Location
      headers: { Location: { schema: { type: string } } }
      content: { application/json: { schema: { $ref: '#/components/schemas/Change' } } }
    Error:
      description: >-
        400 malformed, 401 no valid token, 403 wrong role, 404 unknown name in a query, 413 body too long, 422 rejected and
        429 too many requests at once change nothing. After 503 the outcome is unknown; repeat with the same key.
      content: { application/json: { schema: { $ref: '#/components/schemas/Error' } } }
  schemas:
    Name: { type: string, pattern: '^[A-Za-z0-9_.-]{1,32}$' }
    Money: { type: string, pattern: '^-?[0-9]+(\.[0-9]{1,2})?$' }
    Decimal: { type: string, pattern: '^-?[0-9]+(\.[0-9]+)?$' }
    TokenHash: { type: string, pattern: '^[0-9a-f]{64}$', description: The SHA-256 of a random token }
    Error:
      description: "`error` names the cause and the field. A rejected transfer also has a stable `reason` code."
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: { type: string }
        reason: { type: string }
        repetition: { $ref: '#/components/schemas/Repetition' }
    Repetition:
      description: Only in the response to a request whose key or `transfer_id` was already used. The rest is the first request's result.
      type: object
      additionalProperties: false
      required: [first_time_us, superseded]
      properties:
        first_time_us: { type: [integer, 'null'], format: int64, description: Unix time. Null for a transfer from before release 0.5.0 }
        superseded: { type: boolean, description: Whether a later command has changed the same setting }
    User:
      type: object
      additionalProperties: false
      required: [name, role, member, accounts, has_token]
      properties:
        name: { type: string }
        role: { type: string, enum: [member, trader, risk, viewer, read_only, operator, price_feed] }
        member: { type: [string, 'null'] }
        accounts: { type: [array, 'null'], items: { $ref: '#/components/schemas/Name' }, description: Null for all accounts }
        has_token: { type: boolean, description: False if a restore has brought back a user whose token was revoked }
    AccountLimitValues:
      description: An absent value is not set.
      type: object
      additionalProperties: false
      properties:
        credit: { $ref: '#/components/schemas/Money' }
        max_order_quantity: { type: integer, format: int64 }
        max_order_value: { $ref: '#/components/schemas/Money' }
        max_long: { type: integer, format: int64, description: 'Weighted lots of a product, held or ordered' }
        max_short: { type: integer, format: int64 }
        close_only: { type: boolean }
        self_match_id: { type: integer, description: Replaces the self-match id of the account's later orders }
        products: { type: array, items: { $ref: '#/components/schemas/Name' }, description: The only products in which the account may open }
    AccountLimitUpdates:
      type: object
      additionalProperties: false
      required: [updates]
      properties:
        updates:
          type: array
          maxItems: 2000
          items:
            description: Keeps the limits that it neither sets nor removes.
            type: object
            additionalProperties: false
            required: [account]
            properties:
              account: { $ref: '#/components/schemas/Name' }
              product: { type: string, description: 'Omit it for each product without a value of its own. It has no effect on `credit`, `self_match_id` and `products`' }
              set: { $ref: '#/components/schemas/AccountLimitValues' }
              remove: { type: array, items: { type: string, enum: [credit, max_order_quantity, max_order_value, max_long, max_short, close_only, self_match_id, products] } }
    AccountLimitPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [account, member, owner, product, limits]
            properties:
              account: { $ref: '#/components/schemas/Name' }
              member: { $ref: '#/components/schemas/Name' }
              owner: { type: [string, 'null'], description: "The member for its own limits, and null for the exchange's" }
              product: { type: [string, 'null'] }
              limits: { $ref: '#/components/schemas/AccountLimitValues' }
        next_cursor: { type: [string, 'null'] }
    ProtectionPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows:
          type: array
          items:
            description: Of a product or of a member. An absent value is not set.
            type: object
            additionalProperties: false
            properties:
              product: { $ref: '#/components/schemas/Name' }
              price_band_ticks: { type: integer, format: int64 }
              max_order_value: { $ref: '#/components/schemas/Money' }
              member: { $ref: '#/components/schemas/Name' }
              requests_per_second: { type: integer, format: int64 }
        next_cursor: { type: [string, 'null'] }
    UserPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/User' } }
        next_cursor: { type: [string, 'null'] }
    UserRole: { type: string, enum: [trader, risk, viewer, read_only, operator, price_feed], description: The first three are for a member's user }
    UserAccounts: { type: [array, 'null'], minItems: 1, maxItems: 10000, items: { $ref: '#/components/schemas/Name' } }
    NewUser:
      description: Without `accounts`, the user has all accounts of its member, later ones too. Only a trader or a viewer may have a list.
      type: object
      additionalProperties: false
      required: [name, role, token_hash]
      properties:
        name: { $ref: '#/components/schemas/Name' }
        role: { $ref: '#/components/schemas/UserRole' }
        accounts: { $ref: '#/components/schemas/UserAccounts' }
        token_hash: { $ref: '#/components/schemas/TokenHash' }
    UserRights:
      description: What is omitted stays. `accounts` replaces the list, and `all_accounts` removes it.
      type: object
      additionalProperties: false
      properties:
        role: { $ref: '#/components/schemas/UserRole' }
        accounts: { $ref: '#/components/schemas/UserAccounts' }
        all_accounts: { type: boolean, default: false }
    Product:
      type: object
      additionalProperties: false
      required: [product, margin_rate, calendar_charge, member_limit, group_limit, max_order_quantity, halted]
      properties:
        halted: { type: boolean, description: Whether the product has a halt of its own }
        product: { $ref: '#/components/schemas/Name' }
        margin_rate: { $ref: '#/components/schemas/Decimal' }
        calendar_charge: { $ref: '#/components/schemas/Money' }
        member_limit: { type: integer, format: int64 }
        group_limit: { type: integer, format: int64 }
        max_order_quantity: { type: integer, format: int64 }
    Contract:
      type: object
      additionalProperties: false
      required: [contract, product, engine, multiplier, tick_size, settlement_price, lower_limit, upper_limit, mark, min_margin, weight, status]
      properties:
        status: { type: string, enum: [open, halted, expired] }
        contract: { $ref: '#/components/schemas/Name' }
        product: { $ref: '#/components/schemas/Name' }
        engine: { type: integer, format: int64 }
        multiplier: { $ref: '#/components/schemas/Decimal' }
        tick_size: { $ref: '#/components/schemas/Decimal' }
        settlement_price: { $ref: '#/components/schemas/Decimal' }
        lower_limit: { $ref: '#/components/schemas/Decimal' }
        upper_limit: { $ref: '#/components/schemas/Decimal' }
        mark: { $ref: '#/components/schemas/Decimal' }
        min_margin: { $ref: '#/components/schemas/Money' }
        weight: { type: integer, format: int64 }
    Exchange:
      type: object
      additionalProperties: false
      required: [trading_day, products, contracts, market_halted]
      properties:
        market_halted: { type: boolean }
        trading_day: { type: integer, format: int64 }
        products: { type: array, items: { $ref: '#/components/schemas/Product' } }
        contracts: { type: array, items: { $ref: '#/components/schemas/Contract' } }
    Member:
      type: object
      additionalProperties: false
      required: [member, recorded_equity, marked_equity, frozen, collected, requirement, margin_call, available, pending_loss, pending_margin, cash, in_doubt, withdrawable]
      properties:
        member: { $ref: '#/components/schemas/Name' }
        recorded_equity: { $ref: '#/components/schemas/Money' }
        marked_equity: { $ref: '#/components/schemas/Money' }
        frozen: { $ref: '#/components/schemas/Money' }
        collected: { $ref: '#/components/schemas/Money' }
        requirement: { $ref: '#/components/schemas/Money' }
        margin_call: { $ref: '#/components/schemas/Money' }
        available: { $ref: '#/components/schemas/Money' }
        pending_loss: { $ref: '#/components/schemas/Money' }
        pending_margin: { $ref: '#/components/schemas/Money' }
        cash: { $ref: '#/components/schemas/Money' }
        in_doubt: { $ref: '#/components/schemas/Money' }
        withdrawable: { $ref: '#/components/schemas/Money' }
    Holding:
      description: What one gateway or engine has been lent, in four parts.
      type: object
      additionalProperties: false
      required: [holder, idle, frozen, in_transit, in_doubt]
      properties:
        holder: { type: string }
        idle: { $ref: '#/components/schemas/Money' }
        frozen: { $ref: '#/components/schemas/Money' }
        in_transit: { $ref: '#/components/schemas/Money' }
        in_doubt: { $ref: '#/components/schemas/Money' }
    Credit:
      description: "`recorded_equity` is the sum of `pool`, `collected` and all holdings."
      type: object
      additionalProperties: false
      required: [figures, pool, holdings]
      properties:
        figures: { $ref: '#/components/schemas/Member' }
        pool: { $ref: '#/components/schemas/Money' }
        holdings: { type: array, items: { $ref: '#/components/schemas/Holding' } }
    Account:
      type: object
      additionalProperties: false
      required: [account, member, account_index, member_index, gateway, group]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        member: { $ref: '#/components/schemas/Name' }
        account_index: { type: integer, format: int64 }
        member_index: { type: integer, format: int64 }
        gateway: { type: integer, format: int64 }
        group: { type: string }
    Order:
      description: An order that came over FIX has a negative `order_id`.
      type: object
      additionalProperties: false
      required: [account, order_id, contract, side, effect, time_in_force, price, quantity, filled_quantity, frozen]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        order_id: { type: integer, format: int64 }
        contract: { $ref: '#/components/schemas/Name' }
        side: { type: string, enum: [buy, sell] }
        effect: { type: string, enum: [open, close] }
        time_in_force: { type: string, enum: [day, ioc] }
        price: { $ref: '#/components/schemas/Decimal' }
        quantity: { type: integer, format: int64 }
        filled_quantity: { type: integer, format: int64 }
        frozen: { $ref: '#/components/schemas/Money' }
    Position:
      type: object
      additionalProperties: false
      required: [account, contract, long_lots, short_lots]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        contract: { $ref: '#/components/schemas/Name' }
        long_lots: { type: integer, format: int64 }
        short_lots: { type: integer, format: int64 }
    StatementLine:
      type: object
      additionalProperties: false
      required: [contract, long_lots, short_lots, settlement_price]
      properties:
        contract: { $ref: '#/components/schemas/Name' }
        long_lots: { type: integer, format: int64 }
        short_lots: { type: integer, format: int64 }
        settlement_price: { $ref: '#/components/schemas/Decimal' }
    Statement:
      type: object
      additionalProperties: false
      required: [trading_day, member, opening_cash, deposits, withdrawals, profit, closing_cash, requirement, margin_call, fill_count, positions]
      properties:
        trading_day: { type: integer, format: int64 }
        member: { $ref: '#/components/schemas/Name' }
        opening_cash: { $ref: '#/components/schemas/Money' }
        deposits: { $ref: '#/components/schemas/Money' }
        withdrawals: { $ref: '#/components/schemas/Money' }
        profit: { $ref: '#/components/schemas/Money' }
        closing_cash: { $ref: '#/components/schemas/Money' }
        requirement: { $ref: '#/components/schemas/Money' }
        margin_call: { $ref: '#/components/schemas/Money' }
        fill_count: { type: integer, format: int64 }
        positions: { type: array, items: { $ref: '#/components/schemas/StatementLine' } }
    Limit:
      description: In weighted lots. `working` is the lots of live opening orders.
      type: object
      additionalProperties: false
      required: [scope, id, product, long_side, limit, held, working]
      properties:
        scope: { type: string, enum: [member, group] }
        id: { $ref: '#/components/schemas/Name' }
        product: { $ref: '#/components/schemas/Name' }
        long_side: { type: boolean }
        limit: { type: integer, format: int64 }
        held: { type: integer, format: int64 }
        working: { type: integer, format: int64 }
    KillSwitch:
      type: object
      additionalProperties: false
      required: [scope, id]
      properties:
        scope: { type: string, enum: [member, group, account] }
        id: { $ref: '#/components/schemas/Name' }
        owner: { type: string, description: The member whose own switch this is. Absent for the exchange's }
    Change:
      type: object
      additionalProperties: false
      required: [time_us, actor, key, description, status, detail]
      properties:
        time_us: { type: integer, format: int64 }
        actor: { type: string }
        key: { type: string }
        description: { type: string }
        status: { type: string, enum: [in_progress, completed, rejected] }
        detail: { type: string }
        repetition: { $ref: '#/components/schemas/Repetition' }
    LatencyBucket:
      description: Accepted orders between the previous bound and this one, since the leader's process started.
      type: object
      additionalProperties: false
      required: [upper_bound_us, count]
      properties:
        upper_bound_us: { type: integer, format: int64 }
        count: { type: integer, format: int64 }
    Gateway:
      type: object
      additionalProperties: false
      required: [gateway, counters, rejects_by_reason, accept_latency]
      properties:
        gateway: { type: string }
        counters: { type: object, additionalProperties: { type: integer } }
        rejects_by_reason: { type: object, additionalProperties: { type: integer } }
        accept_latency: { type: array, items: { $ref: '#/components/schemas/LatencyBucket' } }
    Node:
      type: object
      additionalProperties: false
      required: [node, group, state, leader, term, applied_index, url, process]
      properties:
        node: { type: string }
        group: { type: string }
        state: { type: string, enum: [ready, not_ready, unreachable] }
        leader: { type: boolean }
        term: { type: integer, format: int64 }
        applied_index: { type: integer, format: int64 }
        url: { type: string, description: The address of the node's console }
        process: { type: string, description: The process that runs this replica }
    Transfer:
      description: "`transfer_id` is positive and unique per member. A repetition gets the first result and moves no money."
      type: object
      additionalProperties: false
      required: [transfer_id, amount]
      properties:
        transfer_id: { type: integer, format: int64 }
        amount: { $ref: '#/components/schemas/Money' }
        repetition: { $ref: '#/components/schemas/Repetition', readOnly: true }
    NewAccount:
      type: object
      additionalProperties: false
      required: [account, member, gateway]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        member: { $ref: '#/components/schemas/Name' }
        gateway: { type: integer, format: int64 }
        group: { type: [string, 'null'] }
    ContractPrices:
      type: object
      additionalProperties: false
      required: [contract, settlement_price, lower_limit, upper_limit]
      properties:
        contract: { $ref: '#/components/schemas/Name' }
        settlement_price: { $ref: '#/components/schemas/Decimal' }
        lower_limit: { $ref: '#/components/schemas/Decimal' }
        upper_limit: { $ref: '#/components/schemas/Decimal' }
        min_margin: { $ref: '#/components/schemas/Decimal' }
    SettlementEffectPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [member, cash, profit, closing_cash]
            properties:
              member: { $ref: '#/components/schemas/Name' }
              cash: { $ref: '#/components/schemas/Decimal' }
              profit: { $ref: '#/components/schemas/Decimal' }
              closing_cash: { $ref: '#/components/schemas/Decimal' }
        next_cursor: { type: 'null' }
    MemberPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Member' } }
        next_cursor: { type: [string, 'null'] }
    NewMember:
      type: object
      additionalProperties: false
      required: [member, token_hash]
      properties:
        member: { $ref: '#/components/schemas/Name' }
        token_hash: { $ref: '#/components/schemas/TokenHash' }
    AccountPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Account' } }
        next_cursor: { type: [string, 'null'] }
    OrderPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Order' } }
        next_cursor: { type: [string, 'null'] }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    PositionPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Position' } }
        next_cursor: { type: [string, 'null'] }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    ArchivePage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor, complete_from_us, is_whole_day]
      properties:
        rows: { type: array, description: May be short or empty before the last page }
        next_cursor: { type: [string, 'null'] }
        complete_from_us: { type: integer, format: int64, description: The Unix time from which the day's list is complete }
        is_whole_day: { type: boolean, description: False if the day began before the archive did }
    Fill:
      type: object
      additionalProperties: false
      required: [time_us, trade_id, account, contract, side, effect, quantity, price]
      properties:
        time_us: { type: integer, format: int64 }
        trade_id: { type: integer, format: int64 }
        account: { $ref: '#/components/schemas/Name' }
        contract: { $ref: '#/components/schemas/Name' }
        side: { type: string, enum: [buy, sell] }
        effect: { type: string, enum: [open, close] }
        quantity: { type: integer, format: int64 }
        price: { $ref: '#/components/schemas/Decimal' }
        correction: { type: string, enum: [liquidation, trade_busted, trade_entered, position_transferred] }
    AppliedTransfer:
      type: object
      additionalProperties: false
      required: [time_us, transfer_id, type, amount]
      properties:
        time_us: { type: integer, format: int64 }
        transfer_id: { type: integer, format: int64 }
        type: { type: string, enum: [deposit, withdraw] }
        amount: { $ref: '#/components/schemas/Money' }
    AccountProfit:
      type: object
      additionalProperties: false
      required: [account, profit]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        profit: { $ref: '#/components/schemas/Money' }
    SettledPosition:
      type: object
      additionalProperties: false
      required: [account, contract, long_lots, short_lots, settlement_price]
      properties:
        account: { $ref: '#/components/schemas/Name' }
        contract: { $ref: '#/components/schemas/Name' }
        long_lots: { type: integer, format: int64 }
        short_lots: { type: integer, format: int64 }
        settlement_price: { $ref: '#/components/schemas/Decimal' }
    OrderHistory:
      type: object
      additionalProperties: false
      required: [rows, next_cursor, from, to, complete_until_us, gaps]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/TrailRow' } }
        next_cursor: { type: [string, 'null'] }
        from: { type: string, format: date }
        to: { type: string, format: date }
        complete_until_us: { type: integer, format: int64, description: Later events may not be recorded yet }
        gaps: { type: array, items: { $ref: '#/components/schemas/TrailGap' } }
    TrailRow:
      type: object
      additionalProperties: false
      required: [time_us, gateway, member, account, order_id, sequence, user, type, contract, side, effect, time_in_force, quantity, price, amount, trade_id, reason]
      properties:
        time_us: { type: integer, format: int64 }
        gateway: { type: integer }
        member: { $ref: '#/components/schemas/Name' }
        account: { $ref: '#/components/schemas/Name' }
        order_id: { type: integer, format: int64 }
        sequence: { type: integer, format: int64 }
        user: { type: [string, 'null'] }
        type: { type: [string, 'null'] }
        contract: { type: [string, 'null'] }
        side: { type: [string, 'null'] }
        effect: { type: [string, 'null'] }
        time_in_force: { type: [string, 'null'] }
        quantity: { type: integer, format: int64 }
        price: { type: [string, 'null'] }
        amount: { $ref: '#/components/schemas/Money' }
        trade_id: { type: [integer, 'null'], format: int64 }
        reason: { type: [string, 'null'] }
    TrailGap:
      description: Events that a gateway no longer retained when the recorder asked for them
      type: object
      additionalProperties: false
      required: [gateway, first_position, event_count, from_time_us, to_time_us]
      properties:
        gateway: { type: integer }
        first_position: { type: integer, format: int64 }
        event_count: { type: integer, format: int64 }
        from_time_us: { type: integer, format: int64 }
        to_time_us: { type: integer, format: int64 }
    StatementPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Statement' } }
        next_cursor: { type: [string, 'null'] }
    NewToken:
      type: object
      additionalProperties: false
      required: [token_hash]
      properties:
        token_hash: { $ref: '#/components/schemas/TokenHash' }
    NewAccounts:
      type: object
      additionalProperties: false
      required: [accounts]
      properties:
        accounts: { type: array, maxItems: 100000, items: { $ref: '#/components/schemas/NewAccount' } }
    Mark:
      type: object
      additionalProperties: false
      required: [price]
      properties:
        price: { $ref: '#/components/schemas/Decimal' }
        allow_outside_limits: { type: boolean, default: false, description: Accept a price outside the daily limits }
        whole_product: { type: boolean, default: false, description: Move the other contracts of the product in proportion }
    MarginRate:
      type: object
      additionalProperties: false
      required: [margin_rate]
      properties:
        margin_rate: { $ref: '#/components/schemas/Decimal' }
    PositionLimit:
      description: Without `id`, it is the product's default for the scope.
      type: object
      additionalProperties: false
      required: [scope, limit]
      properties:
        scope: { type: string, enum: [member, group] }
        id: { type: [string, 'null'] }
        limit: { type: integer, format: int64 }
    MaxOrderQuantity:
      type: object
      additionalProperties: false
      required: [quantity]
      properties:
        quantity: { type: integer, format: int64 }
    NewLead:
      type: object
      additionalProperties: false
      required: [contract]
      properties:
        contract: { $ref: '#/components/schemas/Name' }
    MarkVolume:
      type: object
      additionalProperties: false
      required: [lots]
      properties:
        lots: { type: integer, format: int64, description: From 1 to 2000 }
    MarkConfirmation:
      type: object
      additionalProperties: false
      properties:
        product: { type: [string, 'null'], description: All products if it is omitted }
    Lead:
      type: object
      additionalProperties: false
      required: [product, lead, designated, idle, mark_volume, mark_source, stale_feed]
      properties:
        product: { $ref: '#/components/schemas/Name' }
        lead: { $ref: '#/components/schemas/Name' }
        designated: { type: boolean, description: Whether an operator has chosen the lead }
        idle: { type: boolean, description: "Whether the product's other contracts keep trading while the lead has no trade and no two-sided quote" }
        mark_volume: { type: integer, format: int64 }
        mark_source: { enum: [trades, feed] }
        stale_feed: { type: boolean, description: Whether the feed's latest prices are 2 s old }
    FeedMarks:
      type: object
      additionalProperties: false
      required: [time_us, marks]
      properties:
        time_us: { type: integer, format: int64, description: The Unix time at which the prices were current }
        marks:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [contract, price]
            properties: { contract: { $ref: '#/components/schemas/Name' }, price: { $ref: '#/components/schemas/Decimal' } }
    FeedReceipt:
      type: object
      additionalProperties: false
      required: [applied_count, ignored, unreachable_groups]
      properties:
        applied_count: { type: integer }
        ignored:
          type: array
          items: { type: object, required: [contract, cause], properties: { contract: { type: string }, cause: { type: string } } }
        unreachable_groups: { type: array, items: { type: string }, description: The outcome of their products' rows is unknown }
    LeadPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Lead' } }
        next_cursor: { type: [string, 'null'] }
    LimitPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Limit' } }
        next_cursor: { type: [string, 'null'] }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    LimitUse:
      description: As a warning, it has the figures of the moment at which its level changed.
      type: object
      additionalProperties: false
      required: [scope, id, kind, product, used, limit, level, time_us]
      properties:
        scope: { enum: [member, group, account] }
        id: { type: string }
        kind: { enum: [margin_call, funds, credit, long_position, short_position] }
        product: { type: [string, 'null'], description: 'With a product, `used` and `limit` are weighted lots, and otherwise money' }
        used: { $ref: '#/components/schemas/Decimal' }
        limit: { type: [string, 'null'], description: Null if there is none }
        level: { enum: [0, 70, 90, 100], description: 100 is a margin call }
        time_us: { type: integer, description: 'Of the latest change of the level, or 0' }
    LimitUsePage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/LimitUse' } }
        next_cursor: { type: 'null' }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    OrderPreview:
      type: object
      additionalProperties: false
      required: [reason, effect, freeze, close_reserve, requirement_change, product, weighted_lots, limits]
      properties:
        reason: { type: string, description: 'Of the first check that would fail, or `none`' }
        effect: { enum: [open, close] }
        freeze: { $ref: '#/components/schemas/Money' }
        close_reserve: { $ref: '#/components/schemas/Money', description: An estimate of the increase }
        requirement_change: { $ref: '#/components/schemas/Money', description: If the whole order fills }
        product: { type: string }
        weighted_lots: { type: integer }
        limits: { type: array, items: { $ref: '#/components/schemas/LimitUse' } }
    KillSwitchPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/KillSwitch' } }
        next_cursor: { type: [string, 'null'] }
    CloseExemption:
      type: object
      additionalProperties: false
      required: [exempt]
      properties:
        exempt: { type: boolean }
    KillSwitchState:
      type: object
      additionalProperties: false
      required: [engaged]
      properties:
        engaged: { type: boolean }
        owner: { type: string, description: "The member whose own switch is set. Default: the caller's member, or for an operator the exchange's switch" }
    Settlement:
      description: "`trading_day` must be the current day. A contract without prices and without open positions settles at its mark."
      type: object
      additionalProperties: false
      required: [trading_day]
      properties:
        trading_day: { type: integer, format: int64 }
        prices: { type: array, maxItems: 30000, items: { $ref: '#/components/schemas/ContractPrices' } }
        allow_outside_limits: { type: boolean, default: false, description: Accept prices outside the limits of the day that ends }
        allow_missing_prices: { type: boolean, default: false, description: Settle open positions without a price at their marks }
        expiries:
          description: The contracts that expire. Their positions close at the final price. `prices` must omit them
          type: [array, 'null']
          items:
            type: object
            additionalProperties: false
            required: [contract, final_price]
            properties:
              contract: { $ref: '#/components/schemas/Name' }
              final_price: { $ref: '#/components/schemas/Decimal' }
    Halt:
      type: object
      additionalProperties: false
      required: [halted]
      properties:
        halted: { type: boolean }
    Listings:
      description: The fields are the columns of products.csv, contracts.csv and spreads.csv.
      type: object
      additionalProperties: false
      properties:
        products:
          type: [array, 'null']
          items:
            type: object
            additionalProperties: false
            required: [product, margin_rate, calendar_charge, member_limit, group_limit]
            properties:
              product: { $ref: '#/components/schemas/Name' }
              margin_rate: { $ref: '#/components/schemas/Decimal' }
              calendar_charge: { $ref: '#/components/schemas/Decimal' }
              member_limit: { type: integer, format: int64 }
              group_limit: { type: integer, format: int64 }
              max_order_quantity: { type: integer, format: int64 }
              lead: { $ref: '#/components/schemas/Name' }
              mark_volume: { type: integer, format: int64 }
        contracts:
          type: [array, 'null']
          items:
            type: object
            additionalProperties: false
            required: [contract, product, engine, multiplier, tick_size, settlement_price, lower_limit, upper_limit, min_margin, weight]
            properties:
              contract: { $ref: '#/components/schemas/Name' }
              product: { $ref: '#/components/schemas/Name' }
              engine: { type: integer, format: int64 }
              multiplier: { $ref: '#/components/schemas/Decimal' }
              tick_size: { $ref: '#/components/schemas/Decimal' }
              settlement_price: { $ref: '#/components/schemas/Decimal' }
              lower_limit: { $ref: '#/components/schemas/Decimal' }
              upper_limit: { $ref: '#/components/schemas/Decimal' }
              min_margin: { $ref: '#/components/schemas/Decimal' }
              weight: { type: integer, format: int64 }
        spreads:
          type: [array, 'null']
          items: { $ref: '#/components/schemas/SpreadRow' }
    SpreadLegs:
      type: object
      additionalProperties: false
      required: [product_a, ratio_a, product_b, ratio_b]
      properties:
        product_a: { $ref: '#/components/schemas/Name' }
        ratio_a: { type: integer, format: int64 }
        product_b: { $ref: '#/components/schemas/Name' }
        ratio_b: { type: integer, format: int64 }
    SpreadRow:
      type: object
      additionalProperties: false
      required: [product_a, ratio_a, product_b, ratio_b, credit_rate]
      properties:
        product_a: { $ref: '#/components/schemas/Name' }
        ratio_a: { type: integer, format: int64 }
        product_b: { $ref: '#/components/schemas/Name' }
        ratio_b: { type: integer, format: int64 }
        credit_rate: { $ref: '#/components/schemas/Decimal' }
    Spread:
      type: object
      additionalProperties: false
      required: [priority, product_a, ratio_a, product_b, ratio_b, credit_rate]
      properties:
        priority: { type: integer, format: int64 }
        product_a: { $ref: '#/components/schemas/Name' }
        ratio_a: { type: integer, format: int64 }
        product_b: { $ref: '#/components/schemas/Name' }
        ratio_b: { type: integer, format: int64 }
        credit_rate: { $ref: '#/components/schemas/Decimal' }
    SpreadPage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Spread' } }
        next_cursor: { type: [string, 'null'] }
    CalendarCharge:
      type: object
      additionalProperties: false
      required: [calendar_charge]
      properties:
        calendar_charge: { $ref: '#/components/schemas/Decimal' }
    Liquidation:
      type: object
      additionalProperties: false
      required: [contract, side, quantity]
      properties:
        contract: { $ref: '#/components/schemas/Name' }
        side: { type: string, enum: [buy, sell] }
        quantity: { type: integer, format: int64 }
        price: { $ref: '#/components/schemas/Decimal' }
    TradeBust:
      type: object
      additionalProperties: false
      required: [trade_id]
      properties:
        trade_id: { type: integer, format: int64 }
    EnteredTrade:
      type: object
      additionalProperties: false
      required: [contract, quantity, price, buyer, seller]
      properties:
        contract: { $ref: '#/components/schemas/Name' }
        quantity: { type: integer, format: int64 }
        price: { $ref: '#/components/schemas/Decimal' }
        buyer: { $ref: '#/components/schemas/Name' }
        seller: { $ref: '#/components/schemas/Name' }
        buyer_effect: { type: [string, 'null'], enum: [open, close, auto, null] }
        seller_effect: { type: [string, 'null'], enum: [open, close, auto, null] }
    PositionTransfer:
      type: object
      additionalProperties: false
      required: [from_account, to_account, contract, long_side, quantity]
      properties:
        from_account: { $ref: '#/components/schemas/Name' }
        to_account: { $ref: '#/components/schemas/Name' }
        contract: { $ref: '#/components/schemas/Name' }
        long_side: { type: boolean }
        quantity: { type: integer, format: int64 }
        price: { $ref: '#/components/schemas/Decimal' }
    AccountGateway:
      type: object
      additionalProperties: false
      required: [gateway]
      properties:
        gateway: { type: integer }
    AccountMove:
      type: object
      additionalProperties: false
      required: [source_gateway, gateway]
      properties:
        source_gateway: { type: integer }
        gateway: { type: integer }
    AccountGroup:
      type: object
      additionalProperties: false
      required: [group]
      properties:
        group: { type: string, description: Empty for no group }
    PriceLimits:
      type: object
      additionalProperties: false
      required: [limits]
      properties:
        limits:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [contract, lower_limit, upper_limit]
            properties:
              contract: { $ref: '#/components/schemas/Name' }
              lower_limit: { $ref: '#/components/schemas/Decimal' }
              upper_limit: { $ref: '#/components/schemas/Decimal' }
    ChangePage:
      type: object
      additionalProperties: false
      required: [rows, next_cursor]
      properties:
        rows: { type: array, items: { $ref: '#/components/schemas/Change' } }
        next_cursor: { type: [string, 'null'] }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    MemberOverview:
      type: object
      additionalProperties: false
      required: [time_us, rows]
      properties:
        time_us: { type: integer, format: int64 }
        rows: { type: array, items: { $ref: '#/components/schemas/Member' } }
        unreachable_groups: { type: array, items: { type: string }, description: Only with `partial` }
    GatewayOverview:
      type: object
      additionalProperties: false
      required: [time_us, rows]
      properties:
        time_us: { type: integer, format: int64 }
        rows: { type: array, items: { $ref: '#/components/schemas/Gateway' } }
    NodeOverview:
      type: object
      additionalProperties: false
      required: [time_us, rows]
      properties:
        time_us: { type: integer, format: int64 }
        rows: { type: array, items: { $ref: '#/components/schemas/Node' } }
