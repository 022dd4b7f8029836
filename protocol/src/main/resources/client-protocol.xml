<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between clients and nodes. Money is in cents, prices in units of 1e-9. Template ids are below 100. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="io.tidemark.protocol.wire" id="1" version="1" byteOrder="littleEndian">
  <xi:include href="protocol-types.xml"/>

  <!-- Followed in its frame by requests, whose ids are firstRequestId, firstRequestId + 1 and so on. A group
       applies each id of a client once, so a batch may be sent again after a failover. -->
  <sbe:message name="RequestBatch" id="1">
    <field name="clientId" id="1" type="int64" description="Random and positive, one per client and group; also the id of the first request"/>
    <field name="firstRequestId" id="2" type="int64"/>
  </sbe:message>

  <!-- A request to a gateway. -->
  <sbe:message name="NewOrder" id="2">
    <field name="orderId" id="1" type="int64"/>
    <field name="quantity" id="2" type="int64"/>
    <field name="price" id="3" type="int64" description="The smallest int64 for a market order"/>
    <field name="account" id="4" type="int32"/>
    <field name="contract" id="5" type="int32"/>
    <field name="side" id="6" type="Side"/>
    <field name="effect" id="7" type="Effect"/>
    <field name="timeInForce" id="8" type="TimeInForce"/>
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
  </sbe:message>

  <!-- One event of an account. Each order request is answered by exactly one event with its id. -->
  <sbe:message name="AccountEvent" id="5">
    <field name="sequence" id="1" type="int64" description="The gapless event number of the account, from 1"/>
    <field name="requestId" id="2" type="int64" description="The request that this event answers, or 0"/>
    <field name="orderId" id="3" type="int64"/>
    <field name="tradeId" id="4" type="int64"/>
    <field name="quantity" id="5" type="int64"/>
    <field name="price" id="6" type="int64"/>
    <field name="amount" id="7" type="int64"/>
    <field name="freezePrice" id="8" type="int64"/>
    <field name="account" id="9" type="int32"/>
    <field name="contract" id="10" type="int32" description="-1 if unknown"/>
    <field name="eventType" id="11" type="EventType"/>
    <field name="side" id="12" type="Side"/>
    <field name="effect" id="13" type="Effect"/>
    <field name="timeInForce" id="14" type="TimeInForce"/>
    <field name="reason" id="15" type="Reason"/>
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
  </sbe:message>

  <!-- Answers a request that produces no account event: a SetMark, or a request for an account that the connection
       may not use. -->
  <sbe:message name="RequestResult" id="9">
    <field name="requestId" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason"/>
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
</sbe:messageSchema>
