<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between clients and nodes. Money is in cents, prices in units of 1e-9. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="io.tidemark.protocol.wire" id="1" version="5" byteOrder="littleEndian">
  <xi:include href="protocol-types.xml"/>

  <!-- Followed in its frame by requests, whose ids are firstRequestId, firstRequestId + 1 and so on. A group
       applies each id of a client once, so a batch may be sent again after a failover. -->
  <sbe:message name="RequestBatch" id="1">
    <field name="clientId" id="1" type="int64" description="Random and positive, one per client and group; also the id of the first request"/>
    <field name="firstRequestId" id="2" type="int64"/>
    <field name="member" id="3" type="int32" description="Overwritten by the node: the id of the connection's first user, whose low 16 bits are its member, or -1"/>
  </sbe:message>

  <!-- A request to a gateway. -->
  <sbe:message name="NewOrder" id="2">
    <field name="orderId" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64"/>
    <field name="price" id="3" type="int64" presence="optional" description="Null, the smallest int64, for a market order"/>
    <field name="account" id="4" type="int32"/>
    <field name="contract" id="5" type="int32"/>
    <field name="side" id="6" type="Side"/>
    <field name="effect" id="7" type="Effect"/>
    <field name="timeInForce" id="8" type="TimeInForce"/>
    <field name="selfMatchId" id="9" type="int32" sinceVersion="5" description="Unless 0 or null, it is positive, and the order never trades with one of its member that has the same id"/>
    <field name="selfMatchAction" id="10" type="SelfMatchAction" sinceVersion="5" description="Which order is cancelled instead, if this one is the incoming one"/>
  </sbe:message>

  <!-- A request to a gateway. -->
  <sbe:message name="CancelOrder" id="3">
    <field name="orderId" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
  </sbe:message>

  <!-- A request to a gateway. -->
  <sbe:message name="ReplaceOrder" id="4">
    <field name="orderId" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64" description="The new total, filled lots included"/>
    <field name="price" id="3" type="int64"/>
    <field name="account" id="4" type="int32"/>
    <field name="reduceOnly" id="5" type="Flag" sinceVersion="5" description="Unless it only lowers a live order's quantity, it gets the RequestResult INVALID_QUANTITY"/>
  </sbe:message>

  <!-- One event of an account. Each order request is answered by exactly one event with its id. -->
  <sbe:message name="AccountEvent" id="5">
    <field name="sequence" id="1" type="int64" description="The gapless event number of the account, from 1"/>
    <field name="requestId" id="2" type="int64" description="The request that this event answers, or 0"/>
    <field name="orderId" id="3" type="int64"/>
    <field name="tradeId" id="4" type="int64" description="Of a fill. A rejection with DUPLICATE_ORDER_ID has the account's highest order id here, and one for funds or a limit its use, or -1"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64" presence="optional"/>
    <field name="amount" id="7" type="int64" description="In a rejection for funds or a limit, the cents or weighted lots that the request needed"/>
    <field name="freezePrice" id="8" type="int64" presence="optional"/>
    <field name="account" id="9" type="int32"/>
    <field name="contract" id="10" type="int32" description="-1 if unknown"/>
    <field name="eventType" id="11" type="EventType"/>
    <field name="side" id="12" type="Side" presence="optional"/>
    <field name="effect" id="13" type="Effect" presence="optional"/>
    <field name="timeInForce" id="14" type="TimeInForce" presence="optional"/>
    <field name="reason" id="15" type="Reason"/>
    <field name="timeUs" id="16" type="int64" sinceVersion="5" description="Unix time at which the gateway's leader logged the cause"/>
    <field name="userNumber" id="17" type="int16" sinceVersion="5" description="Who sent the request that this event answers, or the order that it fills: 0 for the member's own token, -1 for nobody, or that of a UserName"/>
  </sbe:message>

  <!-- Precedes a session's first event of a member's user. Not sent to a client of an earlier schema version. -->
  <sbe:message name="UserName" id="860" sinceVersion="5">
    <field name="member" id="1" type="int32"/>
    <field name="userNumber" id="2" type="int16"/>
    <data name="name" id="3" type="Text" description="Within the member"/>
  </sbe:message>

  <!-- An account has come to this gateway or left it, without a live order. An arrival has one notice for each contract that the account
       holds, and at least one. A notice stands among the events of an EventBatch, padded to the length of an AccountEvent. It takes a
       position, but no sequence number. A session of schema version 4 or below receives none. -->
  <sbe:message name="MoveNotice" id="890" sinceVersion="5">
    <field name="lastSequence" id="1" type="int64" description="The account's next event has the next number"/>
    <field name="sourcePosition" id="2" type="int64" description="The account's events at sourceGateway precede this position. It is -1 if that gateway was lost, and events may be missing"/>
    <field name="longLots" id="3" type="int64"/>
    <field name="shortLots" id="4" type="int64"/>
    <field name="sourceGateway" id="5" type="int32"/>
    <field name="moveCount" id="6" type="int32" description="As in the Directory"/>
    <field name="remainingCount" id="7" type="int32" description="How many notices of this arrival follow"/>
    <field name="isDeparture" id="10" type="Flag" description="It follows the last event here, and has only lastSequence and account"/>
    <field name="account" id="8" type="int32" offset="64"/>
    <field name="contract" id="9" type="int32" description="-1 if the account holds none"/>
  </sbe:message>

  <!-- A deposit or withdrawal, sent alone to the member's ledger shard. Sending the same transferId again returns
       the first result. -->
  <sbe:message name="Transfer" id="6">
    <field name="transferId" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="member" id="3" type="int32"/>
    <field name="transferType" id="4" type="TransferType"/>
  </sbe:message>

  <sbe:message name="TransferResult" id="7">
    <field name="transferId" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="member" id="3" type="int32"/>
    <field name="transferType" id="4" type="TransferType"/>
    <field name="reason" id="5" type="Reason" description="NONE if the money moved"/>
  </sbe:message>

  <!-- An operator's request to the contract's engine, in a RequestBatch. -->
  <sbe:message name="SetMark" id="8">
    <field name="price" id="1" type="int64"/>
    <field name="contract" id="2" type="int32"/>
    <field name="allowOutsideLimits" id="3" type="Flag" sinceVersion="2" description="Unless TRUE, a price outside the daily limits is refused with PRICE_LIMIT"/>
  </sbe:message>

  <!-- Answers a request that produces no account event: a SetMark, or a request for an account that the connection
       may not use. -->
  <sbe:message name="RequestResult" id="9">
    <field name="requestId" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason"/>
  </sbe:message>

  <!-- Sessions: template ids 10 to 39. docs/protocol.md gives the order in which these messages are exchanged. -->

  <!-- The first frame of a client, to any node. Answered by LogonAccepted and NodeStatus, or by ProtocolError. -->
  <sbe:message name="Logon" id="10">
    <field name="protocolVersion" id="1" type="int32"/>
    <group name="tokens" id="2" dimensionType="GroupSize" description="Members' own tokens, or one of another role">
      <data name="token" id="3" type="Text"/>
    </group>
  </sbe:message>

  <sbe:message name="LogonAccepted" id="11">
    <field name="clusterId" id="1" type="int64" description="Event positions and indexes are valid in this cluster only"/>
    <field name="group" id="2" type="int32"/>
    <field name="replica" id="3" type="int32"/>
    <field name="idleTimeoutMs" id="4" type="int32" description="The node closes a connection that is silent for this long"/>
    <field name="userRole" id="5" type="UserRole"/>
  </sbe:message>

  <!-- Client to node, at least once a second while it sends nothing else. Answered by NodeStatus. -->
  <sbe:message name="Heartbeat" id="12"/>

  <!-- Sent after the logon, at once when the leader, the readiness or a contract changes, and after 100 ms without another frame
       while a session is open. With isLeader FALSE it is the redirect: any session on this connection has ended, and
       its unanswered requests must be sent again to the leader. -->
  <sbe:message name="NodeStatus" id="13">
    <field name="term" id="1" type="int64" description="Of two nodes that claim to lead, the higher term is right"/>
    <field name="appliedIndex" id="2" type="int64"/>
    <field name="pid" id="3" type="int64"/>
    <field name="leaderReplica" id="4" type="int32" description="-1 if unknown"/>
    <field name="isLeader" id="5" type="Flag"/>
    <field name="isReady" id="6" type="Flag" description="Has caught up with a leader; a gateway also holds its leases"/>
    <!-- The remaining fields are 0 on a member's connection, and the last four on a node that is not a gateway. -->
    <field name="channelBacklogBytes" id="7" type="int64" description="Sent to other groups and not yet acknowledged"/>
    <field name="eventPosition" id="8" type="int64" description="Of the next account event"/>
    <field name="creditCheckCount" id="9" type="int64" description="Orders checked against slices"/>
    <field name="sliceHitCount" id="10" type="int64" description="Those of them answered without waiting for the ledger"/>
    <field name="ledgerRequestCount" id="11" type="int64"/>
    <field name="offersEvents" id="12" type="Flag" description="A follower that commits before its leader invites a Subscribe"/>
    <field name="release" id="13" type="ReleaseName" sinceVersion="2" description="Such as 0.2.0"/>
    <field name="contractVersion" id="14" type="int64" sinceVersion="3" description="If it exceeds that of the Directory, a contract has changed"/>
    <field name="requiresRestore" id="15" type="Flag" sinceVersion="5" description="A group has lost committed entries, so no group commits until the cluster is restored"/>
    <field name="channelBacklogAgeNs" id="16" type="int64" sinceVersion="5" description="At least the age of the oldest unacknowledged message to another group, or 0"/>
  </sbe:message>

  <!-- To a leader, before any RequestBatch or Transfer. Answered by SessionOpened, or by the NodeStatus redirect. It
       ends any other session with this clientId on the node. -->
  <sbe:message name="OpenSession" id="14">
    <field name="clientId" id="1" type="int64" description="As in RequestBatch: 1 to 2^62"/>
    <field name="resumePosition" id="2" type="int64" description="The last nextPosition received, 0 for all events, or -1 for new events only"/>
    <field name="dropCopy" id="3" type="Flag" description="The session receives events and may send no request"/>
    <field name="cancelOnDisconnect" id="4" type="Flag"/>
    <field name="usesWindow" id="5" type="Flag" sinceVersion="5" description="A gateway sends OrderWindow, and the client keeps to it"/>
    <field name="warnings" id="6" type="Flag" sinceVersion="5" description="A gateway sends WarningUpdate"/>
  </sbe:message>

  <!-- From a gateway to a session with usesWindow. It replaces the previous one. Cancels and reductions are exempt. -->
  <sbe:message name="OrderWindow" id="630" sinceVersion="5">
    <field name="endRequestId" id="1" type="int64" description="New orders and replaces may have the ids below"/>
    <group name="closedGroups" id="2" dimensionType="GroupSize" description="Engines and shards that take no new order or replace">
      <field name="group" id="3" type="int32"/>
    </group>
  </sbe:message>

  <!-- From a gateway to a session with warnings. Several gateways can send the same row: the highest timeUs of a limit is its current state. -->
  <sbe:message name="WarningUpdate" id="834" sinceVersion="5">
    <field name="complete" id="1" type="Flag" description="It replaces all rows of this gateway, as at the start of a session. Otherwise it has the changed ones"/>
    <group name="limits" id="2" dimensionType="GroupSize">
      <field name="used" id="3" type="int64" description="Cents, or weighted lots if there is a product"/>
      <field name="capacity" id="4" type="int64" presence="optional" description="The limit or the equity. Null if the limit was removed"/>
      <field name="timeUs" id="5" type="int64" description="The Unix time at which the level changed"/>
      <field name="partyType" id="6" type="PartyType"/>
      <field name="kind" id="7" type="LimitKind"/>
      <field name="level" id="8" type="uint8" description="70 or 90, 100 for a margin call, or 0 once the warning has ended"/>
      <data name="owner" id="9" type="Text"/>
      <data name="product" id="10" type="Text" description="Empty for an amount of money"/>
    </group>
  </sbe:message>

  <sbe:message name="SessionOpened" id="15">
    <field name="nextRequestId" id="1" type="int64" description="The client's first request that is not applied"/>
    <field name="nextPosition" id="2" type="int64" description="Where the events of this session start"/>
    <field name="evictionCount" id="3" type="int64" sinceVersion="4" description="How often the group has evicted clients"/>
  </sbe:message>

  <!-- Followed in its frame by zero or more AccountEvents: those of the logged-on members, or all of the gateway for
       another role. -->
  <sbe:message name="EventBatch" id="16">
    <field name="nextPosition" id="1" type="int64" description="The resumePosition that follows this batch"/>
  </sbe:message>

  <!-- To a follower whose NodeStatus has offersEvents. It replaces any earlier subscription of the connection. -->
  <sbe:message name="Subscribe" id="23">
    <field name="position" id="1" type="int64" description="The last nextPosition received"/>
    <field name="eventIndex" id="2" type="int64" description="The number of events that the client has received before it"/>
  </sbe:message>

  <!-- An EventBatch of a subscription. Its events also arrive from the other replicas, in batches of other sizes. -->
  <sbe:message name="FollowerBatch" id="24">
    <field name="nextPosition" id="1" type="int64"/>
    <field name="eventIndex" id="2" type="int64" description="Of the first event, counted on from that of the Subscribe"/>
  </sbe:message>

  <!-- The events from firstMissedPosition up to nextPosition are no longer retained. Followed by accountCount
       AccountSnapshot frames with the state at nextPosition, and then by the events from there. -->
  <sbe:message name="ResumeGap" id="17">
    <field name="firstMissedPosition" id="1" type="int64"/>
    <field name="nextPosition" id="2" type="int64"/>
    <field name="accountCount" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="AccountSnapshot" id="18">
    <field name="lastSequence" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
    <group name="orders" id="3" dimensionType="GroupSize">
      <field name="orderId" id="4" type="int64"/>
      <field name="quantity" id="5" type="int64" description="The total, filled lots included"/>
      <field name="filledQuantity" id="6" type="int64"/>
      <field name="price" id="7" type="int64" presence="optional"/>
      <field name="frozenAmount" id="8" type="int64"/>
      <field name="contract" id="9" type="int32"/>
      <field name="side" id="10" type="Side"/>
      <field name="effect" id="11" type="Effect"/>
      <field name="timeInForce" id="12" type="TimeInForce"/>
    </group>
    <group name="positions" id="13" dimensionType="GroupSize">
      <field name="longLots" id="14" type="int64"/>
      <field name="shortLots" id="15" type="int64"/>
      <field name="contract" id="16" type="int32"/>
    </group>
  </sbe:message>

  <!-- To any node. Answered by Directory. -->
  <sbe:message name="DirectoryRequest" id="19">
    <field name="omitAccounts" id="1" type="Flag" description="For a client that handles no orders or events"/>
  </sbe:message>

  <!-- A member's user is told only its own member and accounts. -->
  <sbe:message name="Directory" id="20">
    <field name="gatewayCount" id="1" type="int32"/>
    <field name="engineCount" id="2" type="int32"/>
    <field name="shardCount" id="3" type="int32"/>
    <field name="contractVersion" id="19" type="int64" sinceVersion="3" description="Rises with each change of the contracts. Shard 0 has the latest"/>
    <group name="nodes" id="4" dimensionType="GroupSize" description="Three for each group, in group order">
      <field name="port" id="5" type="int32"/>
      <data name="host" id="6" type="Text"/>
    </group>
    <group name="contracts" id="7" dimensionType="GroupSize" description="In index order">
      <field name="tickSize" id="8" type="int64"/>
      <field name="engine" id="9" type="int32"/>
      <field name="lowerLimit" id="20" type="int64" sinceVersion="3"/>
      <field name="upperLimit" id="21" type="int64" sinceVersion="3"/>
      <field name="halted" id="22" type="Flag" sinceVersion="3"/>
      <field name="expired" id="23" type="Flag" sinceVersion="3"/>
      <data name="name" id="10" type="Text"/>
    </group>
    <group name="members" id="11" dimensionType="GroupSize">
      <field name="member" id="12" type="int32"/>
      <data name="name" id="13" type="Text"/>
    </group>
    <group name="accounts" id="14" dimensionType="GroupSize">
      <field name="account" id="15" type="int32"/>
      <field name="member" id="16" type="int32"/>
      <field name="gateway" id="17" type="int32"/>
      <field name="moveCount" id="40" type="int32" sinceVersion="5" description="How often the account has changed its gateway"/>
      <field name="firstSequence" id="41" type="int64" sinceVersion="5" description="Events below this are of a lost gateway, and the positions of a later MoveNotice include them"/>
      <data name="name" id="18" type="Text"/>
    </group>
  </sbe:message>

  <!-- From an operator: if this node leads, it passes leadership to a follower. Answered by NodeStatus, at once and
       again when the leader has changed. -->
  <sbe:message name="HandoverRequest" id="21"/>

  <!-- The last frame of a connection that the node closes. The offending frame has changed nothing. -->
  <sbe:message name="ProtocolError" id="22">
    <field name="errorCode" id="1" type="ErrorCode"/>
    <data name="text" id="2" type="Text"/>
    <!-- If the replica cannot check the token: the other groups' replicas, as host:port with commas between. Otherwise empty. -->
    <data name="alternateSeeds" id="3" type="Text" sinceVersion="4"/>
  </sbe:message>

  <!-- A query or an operator's command, to a group's leader. Answered by one AdminReply. -->
  <sbe:message name="AdminCall" id="40">
    <field name="correlationId" id="1" type="int64"/>
    <data name="request" id="2" type="Bytes" description="An AdminRequest as JSON"/>
  </sbe:message>

  <sbe:message name="AdminReply" id="41">
    <field name="correlationId" id="1" type="int64"/>
    <field name="status" id="2" type="AdminStatus"/>
    <data name="body" id="3" type="Bytes" description="The result as JSON, or an error message in UTF-8"/>
  </sbe:message>

  <!-- In a ledger's log only: an operator's command and who sent it. -->
  <sbe:message name="LoggedCommand" id="42">
    <field name="maxReferenceSize" id="3" type="int64" sinceVersion="5" description="What the leader's heap allows, in accounts"/>
    <field name="maxAddedRowCount" id="4" type="int64" sinceVersion="5" description="The same for this command, in rows"/>
    <data name="actor" id="1" type="Text"/>
    <data name="request" id="2" type="Bytes" description="A Submit as JSON, in the zlib format"/>
  </sbe:message>

  <!-- In a ledger's log only: a Transfer and who sent it. -->
  <sbe:message name="LoggedTransfer" id="43">
    <field name="transferId" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="member" id="3" type="int32"/>
    <field name="transferType" id="4" type="TransferType"/>
    <data name="actor" id="5" type="Text"/>
  </sbe:message>

  <!-- In an engine's log only: who sent the RequestBatch that follows. -->
  <sbe:message name="LoggedActor" id="44">
    <data name="actor" id="1" type="Text"/>
  </sbe:message>

  <!-- A request to a gateway: cancels the member's selected orders there. Answered by a RequestResult. -->
  <sbe:message name="MassCancel" id="60">
    <field name="member" id="1" type="int32"/>
    <field name="account" id="2" type="int32" description="-1 for all accounts"/>
    <field name="contract" id="3" type="int32" description="-1 for all contracts"/>
    <field name="side" id="4" type="Side" presence="optional" description="Null, 255, for both sides"/>
  </sbe:message>

  <!-- In a gateway's log only: a session with cancel on disconnect has opened. -->
  <sbe:message name="ClientConnected" id="61">
    <field name="clientId" id="1" type="int64"/>
    <field name="member" id="2" type="int32" description="A user id, as in RequestBatch"/>
  </sbe:message>

  <!-- In a gateway's log only: a trading session has ended, or one without cancel on disconnect replaces it. -->
  <sbe:message name="ClientDisconnected" id="62">
    <field name="clientId" id="1" type="int64"/>
    <field name="member" id="2" type="int32" description="A user id, as in RequestBatch"/>
    <field name="hasSession" id="3" type="Flag" sinceVersion="4"/>
  </sbe:message>

  <!-- In a gateway's log only: a FIX message of an authenticated connection. -->
  <sbe:message name="FixInput" id="63">
    <field name="connectionId" id="1" type="int64" description="Random and positive"/>
    <field name="member" id="2" type="int32" description="A user id, as in RequestBatch"/>
    <field name="isLogon" id="3" type="Flag" description="The first message of the connection"/>
    <data name="fields" id="4" type="Bytes" description="The message up to CheckSum, or its start if it is unusable, with passwords overwritten"/>
  </sbe:message>

  <!-- In a gateway's log only: a FIX connection has closed. -->
  <sbe:message name="FixDisconnect" id="64">
    <field name="connectionId" id="1" type="int64"/>
  </sbe:message>

  <!-- In a gateway's log only: applies to the requests that follow it, until the next such command or leader change. -->
  <sbe:message name="AdmissionVerdict" id="65" sinceVersion="3">
    <group name="overloadedGroups" id="1" dimensionType="GroupSize" description="Orders that need one of them are rejected">
      <field name="group" id="2" type="int32"/>
    </group>
  </sbe:message>
</sbe:messageSchema>
