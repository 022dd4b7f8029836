<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages on the channels between groups. Template ids start at 100, so they are unique across both schemas. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="io.tidemark.protocol.wire" id="2" version="5" byteOrder="littleEndian">
  <xi:include href="protocol-types.xml"/>

  <!-- Gateway to engine: an order. It is accepted already if gatewayQuantity covers it. Otherwise a LotsReserved or
       OrderAdmitted accepts it, or OrderRemoved rejects it. -->
  <sbe:message name="PlaceOrder" id="100">
    <field name="orderKey" id="1" type="int64" description="Chosen by the gateway and never reused"/>
    <field name="price" id="2" type="int64" description="The daily limit for a market order"/>
    <field name="lotMargin" id="3" type="int64" description="Frozen for each lot. If it is negative, the shard withholds that much of the margin that a closed lot releases"/>
    <field name="account" id="4" type="int32"/>
    <field name="contract" id="5" type="int32"/>
    <field name="quantity" id="6" type="int32"/>
    <field name="epoch" id="7" type="int32"/>
    <field name="side" id="8" type="Side"/>
    <field name="effect" id="9" type="Effect" description="OPEN or CLOSE"/>
    <field name="timeInForce" id="10" type="TimeInForce"/>
    <field name="gatewayQuantity" id="11" type="int32" sinceVersion="2" description="The order's first lots, which the gateway's limit slices cover. The engine's cover the rest. Null means all"/>
    <field name="refusal" id="12" type="Reason" sinceVersion="2" description="Unless NONE, the order has no funds, and ends for this reason or for a limit that it exceeds"/>
    <field name="cancelOnDisconnect" id="13" type="Flag" sinceVersion="2"/>
    <field name="reservableRequestId" id="14" type="int64" sinceVersion="3" description="If a LotsReserved would accept the order, the id of its request. For an order of the desk, its negative id. Otherwise 0"/>
    <field name="orderId" id="20" type="int64" sinceVersion="5" description="The account's id of the order, for a move from a lost gateway"/>
    <field name="selfMatchKey" id="21" type="int32" sinceVersion="5" description="As in SelfMatchKeys"/>
  </sbe:message>

  <!-- Gateway to engine. Ignored if the order has ended, because its final report is already in the channel. -->
  <sbe:message name="RemoveOrder" id="101">
    <field name="orderKey" id="1" type="int64"/>
  </sbe:message>

  <!-- Gateway to engine. Cancels the sender's earlier orders that match. Each is answered by an OrderRemoved. -->
  <sbe:message name="RemoveOrders" id="225" sinceVersion="2">
    <field name="party" id="1" type="int32" description="The index of the member, group or account"/>
    <field name="contract" id="2" type="int32" description="-1 for all"/>
    <field name="partyType" id="3" type="PartyType"/>
    <field name="side" id="4" type="Side" presence="optional" description="Null for both"/>
    <field name="reason" id="5" type="Reason"/>
  </sbe:message>

  <!-- Gateway to engine, behind the removals of mass cancels. A gateway has at most one unanswered for each engine. -->
  <sbe:message name="RemovalProbe" id="300" sinceVersion="4"/>

  <!-- The response to a RemovalProbe. No order that was removed or selected before the probe can trade any more. -->
  <sbe:message name="RemovalAck" id="301" sinceVersion="4"/>

  <!-- Gateway to engine. The order's session has enabled cancel on disconnect since its PlaceOrder. Ignored if the order has ended. -->
  <sbe:message name="EnableCancelOnDisconnect" id="302" sinceVersion="4">
    <field name="orderKey" id="1" type="int64"/>
  </sbe:message>

  <!-- Follows the messages of one step of a large operation. -->
  <sbe:message name="StepProbe" id="223" sinceVersion="2"/>

  <!-- The response to a StepProbe. -->
  <sbe:message name="StepAck" id="224" sinceVersion="2"/>

  <!-- Gateway to engine. Answered by one OrderAmended, in order, or ignored if the order has ended. -->
  <sbe:message name="AmendOrder" id="102">
    <field name="orderKey" id="1" type="int64"/>
    <field name="price" id="2" type="int64"/>
    <field name="lotMargin" id="3" type="int64"/>
    <field name="quantity" id="4" type="int32" description="The new total, filled lots included"/>
    <field name="gatewayQuantity" id="5" type="int32" sinceVersion="2" description="As in PlaceOrder, filled lots included"/>
    <field name="refusal" id="6" type="Reason" sinceVersion="2" description="Unless NONE, the replace is refused for this reason, or for a limit that it exceeds"/>
    <field name="effect" id="7" type="Effect" sinceVersion="3" description="OPEN also turns a close into an opening order. Any other value keeps the effect. With AUTO, lotMargin is frozen only if the order opens"/>
  </sbe:message>

  <!-- Engine to gateway. The order ends when its fills reach its last confirmed quantity. -->
  <sbe:message name="OrderFilled" id="110">
    <field name="orderKey" id="1" type="int64"/>
    <field name="tradeId" id="2" type="int64"/>
    <field name="price" id="3" type="int64"/>
    <field name="frozenAmount" id="4" type="int64" description="Collected from the freeze of the order"/>
    <field name="topUpAmount" id="5" type="int64" description="Collected from the slice of the engine"/>
    <field name="quantity" id="6" type="int32"/>
    <field name="uncollectedFreeze" id="7" type="int64" sinceVersion="4" description="The freeze of these lots beyond frozenAmount, which leaves the loan too since version 5. Negative like the order's lotMargin"/>
  </sbe:message>

  <!-- Engine to gateway: the order's open lots are cancelled. -->
  <sbe:message name="OrderRemoved" id="111">
    <field name="orderKey" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason" description="NONE if a RemoveOrder or a ForwardedCancel caused it"/>
  </sbe:message>

  <!-- Engine to gateway: the outcome of the order's oldest unanswered AmendOrder. -->
  <sbe:message name="OrderAmended" id="112">
    <field name="orderKey" id="1" type="int64"/>
    <field name="reason" id="2" type="Reason" description="NONE if applied"/>
  </sbe:message>

  <!-- Engine to the shard of the account's member, and to the shard of its group if that differs: one side of a
       trade. -->
  <sbe:message name="FillReport" id="114">
    <field name="tradeId" id="1" type="int64"/>
    <field name="price" id="2" type="int64"/>
    <field name="frozenAmount" id="3" type="int64"/>
    <field name="topUpAmount" id="4" type="int64"/>
    <field name="account" id="5" type="int32"/>
    <field name="contract" id="6" type="int32"/>
    <field name="quantity" id="7" type="int32"/>
    <field name="epoch" id="8" type="int32" description="The gateway epoch of the order"/>
    <field name="side" id="9" type="Side"/>
    <field name="effect" id="10" type="Effect"/>
    <field name="wallTimeUs" id="11" type="int64" sinceVersion="2" description="The engine's time of the match"/>
    <field name="engineQuantity" id="12" type="int32" sinceVersion="2" description="The lots that the engine's limit slices covered. Null means none"/>
    <field name="uncollectedFreeze" id="13" type="int64" sinceVersion="4" description="As in OrderFilled"/>
        <field name="reason" id="14" type="Reason" sinceVersion="5" description="NONE, or the kind of the desk's order. TRADE_BUSTED has the id of the busted trade, and opens lots that no loan covers"/>
  </sbe:message>

  <!-- Gateway to the shard of the account's member: lots of the OrderFilled messages of version 4 or later that it has
       applied. It precedes the return of what they have freed. While an account holds only one side, its fills add up
       and wait, unless a requestedReserve is outstanding. -->
  <sbe:message name="FillAck" id="260" sinceVersion="4">
    <field name="lots" id="1" type="int64" description="Negative for closed lots"/>
    <field name="frozenAmount" id="2" type="int64" description="The sum over the fills, with their topUpAmount"/>
    <field name="requestedReserve" id="3" type="int64" description="What the last fill adds to the close reserve, if the slice lacks it"/>
    <field name="account" id="4" type="int32"/>
    <field name="contract" id="5" type="int32"/>
    <field name="epoch" id="6" type="int32" description="The gateway epoch of the last fill's order"/>
    <field name="longSide" id="7" type="Flag"/>
    <field name="complete" id="8" type="Flag" description="FALSE if a further FillAck of the account follows at once"/>
  </sbe:message>

  <!-- Gateway to the shard of the account's member: the lots of one contract against which the shard grants the hedge credit.
       An account with lots on only one side has no confirmed lots. -->
  <sbe:message name="PositionConfirmation" id="530" sinceVersion="5">
    <field name="longLots" id="1" type="int64"/>
    <field name="shortLots" id="2" type="int64"/>
    <field name="withheldChange" id="3" type="int64" description="If complete, the change of the account's withheld credit"/>
    <field name="spentReserve" id="4" type="int64" description="If complete, the part of the close reserve that leaves the loan"/>
    <field name="carriedDeficit" id="5" type="int64" description="If complete, what the shard keeps from grants for the account besides, without a shortfall"/>
    <field name="account" id="6" type="int32"/>
    <field name="contract" id="7" type="int32" description="-1 if no lots change"/>
    <field name="epoch" id="8" type="int32"/>
    <field name="replacesAll" id="9" type="Flag" description="TRUE if the account's earlier confirmed lots end with this message"/>
    <field name="complete" id="10" type="Flag" description="FALSE if a further message of the same confirmation follows at once"/>
  </sbe:message>

  <!-- Gateway to every shard: an engine has become unresponsive, or the gateway has all of its reports again. -->
  <sbe:message name="EngineStatus" id="320" sinceVersion="4">
    <field name="engine" id="1" type="int32"/>
    <field name="reachable" id="2" type="Flag"/>
  </sbe:message>

  <!-- A RemoveOrder from a gateway through a shard to an engine that the gateway cannot reach. It returns the same way
       once the order can no longer trade. changeNumber is 0 unless an operator's change awaits it. -->
  <sbe:message name="RelayedCancel" id="322" sinceVersion="4">
    <field name="orderKey" id="1" type="int64"/>
    <field name="changeNumber" id="2" type="int64"/>
    <field name="gateway" id="3" type="int32"/>
    <field name="engine" id="4" type="int32"/>
  </sbe:message>

  <!-- Gateway to every shard: it funds closes by the spreads and calendar charges of this hedge version. From shard 0, it holds for the lost gateways, which
       take no order until they have them. -->
  <sbe:message name="SpreadCount" id="323" sinceVersion="4">
    <field name="spreadCount" id="1" type="int32"/>
  </sbe:message>

  <!-- Gateway to every shard: it funds closes by the margin rates and minimum margins of this change. From shard 0, it
       holds for the lost gateways, as a SpreadCount does. A shard then sends it to the gateways whose own it lacks, and
       they send it back. -->
  <sbe:message name="MarginTermsAck" id="324" sinceVersion="4">
    <field name="changeNumber" id="1" type="int64"/>
  </sbe:message>

  <!-- Gateway to the member's shard, ahead of the request for a close reserve: a denial would cancel closes, so the shard
       first revalues the member at its latest marks. -->
  <sbe:message name="RevaluationRequest" id="410" sinceVersion="4">
    <field name="member" id="1" type="int32"/>
  </sbe:message>

  <!-- Shard to gateway, while it confirms a shortfall: release what the member's close reserves do not need at the current marks. -->
  <sbe:message name="ReserveReleaseRequest" id="411" sinceVersion="4">
    <field name="member" id="1" type="int32"/>
  </sbe:message>

  <!-- Shard to gateway: while suspended, the account takes no close. -->
  <sbe:message name="CloseSuspension" id="321" sinceVersion="4">
    <field name="account" id="1" type="int32"/>
    <field name="suspended" id="2" type="Flag"/>
    <field name="cancelsLiveCloses" id="3" type="Flag"/>
  </sbe:message>

  <!-- Gateway to shard, ahead of the CreditReturn: the secured loss of one side of a trade. -->
  <sbe:message name="LossReturn" id="262" sinceVersion="4">
    <field name="tradeId" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="member" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
    <field name="side" id="5" type="Side"/>
  </sbe:message>

  <!-- Shard to gateway: the response to one or more requestedReserve of an account. -->
  <sbe:message name="ReserveGrant" id="261" sinceVersion="4">
    <field name="resource" id="1" type="int64"/>
    <field name="requestedAmount" id="2" type="int64"/>
    <field name="amount" id="3" type="int64" description="Less than requestedAmount only if the loans would exceed the recorded equity"/>
    <field name="account" id="4" type="int32"/>
    <field name="epoch" id="5" type="int32"/>
  </sbe:message>

  <!-- Holder to shard. It replaces the holder's previous request. Unless a smaller claim starts to wait or the
       demand quadruples, one is in flight for each resource, until an Allocation with its number or a Denial. -->
  <sbe:message name="CreditRequest" id="120">
    <field name="resource" id="1" type="int64"/>
    <field name="requestNumber" id="2" type="int64" description="Counts the requests of the slice, from 1"/>
    <field name="grantedTotal" id="3" type="int64" description="The sum of the grants that the amounts below include"/>
    <field name="idleAmount" id="4" type="int64"/>
    <field name="smallestClaim" id="5" type="int64" description="The smallest parked claim, or 0"/>
    <field name="requiredAmount" id="6" type="int64" description="The sum of the parked and queued claims"/>
    <field name="expectedDemand" id="7" type="int64" description="The forecast until the next refill"/>
    <field name="peakClaim" id="8" type="int64" description="The largest recent claim"/>
    <field name="claimAgeNs" id="9" type="int64" description="How long the oldest parked claim has waited"/>
    <field name="refillTimeNs" id="10" type="int64" description="The mean round trip from the holder to the ledger"/>
    <field name="epoch" id="11" type="int32"/>
    <field name="steadyDemand" id="12" type="int64" sinceVersion="3" description="The mean sum of the claims of 100 ms"/>
    <field name="estimateBound" id="13" type="int64" sinceVersion="4" description="Bounds the frozen funds that a sweep releases"/>
  </sbe:message>

  <!-- Holder to shard. -->
  <sbe:message name="CreditReturn" id="121">
    <field name="resource" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="allowance" id="3" type="int64" description="The allowance in force, which a trim may have lowered"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="allocationNumber" id="5" type="int32" description="The count of Allocations applied to the slice, modulo 2^32"/>
    <field name="provisionalAmount" id="6" type="int64" sinceVersion="2" description="At allowance 0, what is frozen for requests that their engines may still refuse"/>
    <field name="uncollectedTotal" id="7" type="int64" sinceVersion="4" description="The sum of uncollectedFreeze over the epoch's fills that the gateway has applied"/>
  </sbe:message>

  <!-- Shard to holder: a grant, a recall or both. It revokes any Denial. -->
  <sbe:message name="Allocation" id="122">
    <field name="resource" id="1" type="int64"/>
    <field name="amount" id="2" type="int64"/>
    <field name="allowance" id="3" type="int64" description="The most that the holder may keep idle"/>
    <field name="trimTarget" id="4" type="int64" description="Unless 0, the holder lowers its level to this, as far as its demand permits"/>
    <field name="requestNumber" id="5" type="int64" description="The request that this answers, or 0"/>
    <field name="requestAgeNs" id="6" type="int64" description="How long that request waited at the shard"/>
    <field name="availableElsewhere" id="7" type="int64" description="In an answer, an upper bound on the credit in the pool and at other holders that their waiting claims do not need"/>
    <field name="returnedTotal" id="8" type="int64" description="The sum of the returns of this holder that the bound includes"/>
    <field name="epoch" id="9" type="int32"/>
    <field name="requiresReturn" id="10" type="Flag" description="The holder answers with a CreditReturn, even of 0"/>
    <field name="recallAmount" id="11" type="int64" sinceVersion="2" description="The holder returns this much, as far as it is idle"/>
  </sbe:message>

  <!-- Shard to holder: less than threshold is available in the whole exchange, until the next Allocation. -->
  <sbe:message name="Denial" id="123">
    <field name="resource" id="1" type="int64"/>
    <field name="threshold" id="2" type="int64"/>
    <field name="returnedTotal" id="3" type="int64" description="The sum of the returns of this holder that threshold includes"/>
    <field name="epoch" id="4" type="int32"/>
    <field name="lentElsewhere" id="5" type="int64" sinceVersion="4" description="Unused since version 5"/>
    <field name="requestNumber" id="6" type="int64" sinceVersion="5" description="The request that this answers"/>
    <field name="used" id="20" type="int64" sinceVersion="5" description="How much of the resource is in use, for the rejection"/>
  </sbe:message>

  <!-- Engine to gateway, directly before it refuses an order or a replace for a position limit. -->
  <sbe:message name="DeniedLots" id="830" sinceVersion="5">
    <field name="resource" id="1" type="int64"/>
    <field name="used" id="2" type="int64" description="As in the Denial"/>
  </sbe:message>

  <!-- Gateway to shard, for warnings: the members whose total has changed since the previous report of the epoch. -->
  <sbe:message name="FrozenReport" id="831" sinceVersion="5">
    <field name="epoch" id="1" type="int32"/>
    <group name="members" id="2" dimensionType="GroupSize">
      <field name="total" id="3" type="int64" description="The frozen cents, plus those that the epoch's filled lots had frozen"/>
      <field name="member" id="4" type="int32"/>
    </group>
  </sbe:message>

  <!-- Engine to shard, for warnings: the changes of the resting opening lots. The shard subtracts each opening fill itself. -->
  <sbe:message name="WorkingLotsChange" id="832" sinceVersion="5">
    <group name="limits" id="1" dimensionType="GroupSize">
      <field name="resource" id="2" type="int64"/>
      <field name="weightedLots" id="3" type="int64"/>
    </group>
  </sbe:message>

  <!-- Shard to every gateway: a limit of a member or an account group has a new level. -->
  <sbe:message name="WarningChange" id="833" sinceVersion="5">
    <field name="used" id="1" type="int64"/>
    <field name="capacity" id="2" type="int64" description="The limit or the equity"/>
    <field name="timeUs" id="3" type="int64"/>
    <field name="owner" id="4" type="int32"/>
    <field name="product" id="5" type="int32" description="-1 for an amount of money"/>
    <field name="partyType" id="6" type="PartyType"/>
    <field name="kind" id="7" type="LimitKind"/>
    <field name="level" id="8" type="uint8"/>
  </sbe:message>

  <!-- Shard to engine, for a position limit that was lowered: cancel the newest opening orders until the others have at
       most maxLots. The largest int64 only asks for the response. -->
  <sbe:message name="WorkingLotsCap" id="550" sinceVersion="5">
    <field name="resource" id="1" type="int64"/>
    <field name="requestNumber" id="2" type="int64"/>
    <field name="maxLots" id="3" type="int64"/>
  </sbe:message>

  <!-- Engine to shard: the response to a WorkingLotsCap, behind its cancels. -->
  <sbe:message name="WorkingLotsTotal" id="551" sinceVersion="5">
    <field name="resource" id="1" type="int64"/>
    <field name="requestNumber" id="2" type="int64"/>
    <field name="workingLots" id="3" type="int64" description="The weighted open lots of the remaining opening orders"/>
  </sbe:message>

  <!-- Gateway to shard. It also gives up the leases of all older epochs. -->
  <sbe:message name="LeaseRequest" id="130">
    <field name="requestTimeNs" id="1" type="int64" description="The log time of the gateway"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>

  <!-- Shard to gateway. -->
  <sbe:message name="LeaseGrant" id="131">
    <field name="requestTimeNs" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>

  <!-- Shard to gateway: its lease does not cover these members, whose figures lack a mark. Replaces the shard's previous set. -->
  <sbe:message name="LeaseSuspension" id="552" sinceVersion="5">
    <data name="members" id="1" type="Bytes" description="A little-endian bit set of member indexes"/>
  </sbe:message>

  <!-- Shard to every engine: ends this epoch of the gateway and all older ones. -->
  <sbe:message name="Fence" id="132">
    <field name="gateway" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>

  <!-- Engine to every shard, behind the last fill of the epoch. -->
  <sbe:message name="Barrier" id="133">
    <field name="gateway" id="1" type="int32"/>
    <field name="epoch" id="2" type="int32"/>
  </sbe:message>

  <!-- Engine or shard to gateway, which continues in at least epoch + 1. An engine sends it before the fence's
       cancels. -->
  <sbe:message name="EpochFenced" id="134">
    <field name="epoch" id="1" type="int32"/>
  </sbe:message>

  <!-- Shard to the member's gateways, on a change. -->
  <sbe:message name="MarginCallStatus" id="140">
    <field name="member" id="1" type="int32"/>
    <field name="inMarginCall" id="2" type="Flag"/>
  </sbe:message>

  <!-- Shard to the gateways, on a change: whether the member's equity covers its collected margin and its loans. -->
  <sbe:message name="FundingStatus" id="600" sinceVersion="5">
    <field name="member" id="1" type="int32"/>
    <field name="unfunded" id="2" type="Flag" description="TRUE if the marked equity does not"/>
    <field name="unproven" id="3" type="Flag" description="TRUE if the recorded equity does not, less the losses that a stale feed can hide"/>
  </sbe:message>

  <!-- Gateway to shard, ahead of the confirmation that releases the margin which a fill retains, or that has the lots which a bust opens. -->
  <sbe:message name="RetentionNotice" id="601" sinceVersion="5">
    <field name="tradeId" id="1" type="int64" description="For a bust, whose fills have the id of an earlier trade, the id of the desk's order"/>
    <field name="amount" id="2" type="int64"/>
    <field name="member" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
  </sbe:message>

  <!-- Gateway to shard: asks for the member's permit for an unfunded step out of a spread. -->
  <sbe:message name="StepPermitRequest" id="240">
    <field name="member" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="StepPermitResponse" id="241">
    <field name="member" id="1" type="int32"/>
    <field name="granted" id="2" type="Flag"/>
    <field name="stepLoss" id="3" type="int64" sinceVersion="4" description="If granted, the stepLoss of the latest return"/>
  </sbe:message>

  <!-- From the permit's holder to the shard, and from there to the gateways that were refused. -->
  <sbe:message name="StepPermitReturn" id="242">
    <field name="member" id="1" type="int32"/>
    <field name="stepLoss" id="2" type="int64" sinceVersion="4" description="From the holder: the loss of finished steps that counts against later ones"/>
  </sbe:message>

  <!-- Shard to gateway, on a shortfall: cancel the member's opening orders, newest first, until those not being
       cancelled freeze at most maxFrozen. -->
  <sbe:message name="ReduceFrozen" id="141">
    <field name="maxFrozen" id="1" type="int64"/>
    <field name="member" id="2" type="int32"/>
  </sbe:message>

  <!-- A ReduceFrozen for a loan that has had fills. The cap excludes their freeze, and the gateway may lack some of the fills. -->
  <sbe:message name="ReduceFrozenAfterFills" id="412" sinceVersion="4">
    <field name="maxFrozen" id="1" type="int64"/>
    <field name="member" id="2" type="int32"/>
    <field name="epoch" id="3" type="int32"/>
    <data name="freezeTotals" id="4" type="Bytes" description="Big-endian int64 by engine: the sum of frozenAmount and uncollectedFreeze over the fills of that epoch. Omitted engines have 0"/>
  </sbe:message>

  <!-- Shard to every responsive gateway, behind the corrections that an operator's mark caused. For metrics. -->
  <sbe:message name="CorrectionNotice" id="142">
    <field name="markWallTimeUs" id="1" type="int64"/>
  </sbe:message>

  <!-- Shard 0 rolls out an operator's change as messages 143 to 146, an OperatorMark or a ConfirmMarks, followed by a ChangeEnd. -->
  <sbe:message name="ReferenceChange" id="143">
    <field name="updateCount" id="1" type="int32"/>
    <field name="limitVersion" id="3" type="int32" sinceVersion="4" description="Unused since 0.5.0"/>
    <field name="changeNumber" id="4" type="int64" sinceVersion="4" description="As in the ChangeEnd that follows"/>
    <data name="updates" id="2" type="Bytes" description="Each ReferenceUpdate in its binary form"/>
  </sbe:message>

  <sbe:message name="MemberToken" id="144">
    <field name="member" id="1" type="int32"/>
    <data name="tokenHash" id="2" type="Text"/>
  </sbe:message>

  <sbe:message name="OrderCapacity" id="249" sinceVersion="3" description="A leader's command to its own gateway or engine, from the size of its heap">
    <field name="maxOrderCount" id="1" type="int32"/>
    <field name="fixIdPercent" id="2" type="int32" sinceVersion="4" description="Of a gateway's limits on FIX statuses, ids and waiting messages"/>
    <field name="fixFillPercent" id="3" type="int32" sinceVersion="4" description="Of a gateway's limit on older FIX fills"/>
  </sbe:message>

  <sbe:message name="TokenStatus" id="250" sinceVersion="3" description="Revokes a token, whoever has it">
    <field name="revoked" id="1" type="Flag" description="Always TRUE in a channel"/>
    <data name="tokenHash" id="2" type="Text"/>
  </sbe:message>

  <sbe:message name="UserUpdate" id="640" sinceVersion="5" description="Adds or replaces a user">
    <field name="isNew" id="1" type="Flag"/>
    <data name="user" id="2" type="Bytes" description="A User in its binary form"/>
  </sbe:message>

  <sbe:message name="ProtectionUpdate" id="811" sinceVersion="5" description="Only shard 0 and the gateways apply it">
    <field name="maximum" id="1" type="int64" description="The largest int64 removes it"/>
    <field name="subject" id="2" type="int32" description="The index of the product, or of the member for a rate limit"/>
    <field name="kind" id="3" type="uint8" description="The ordinal of an OrderProtections.Kind"/>
  </sbe:message>

  <sbe:message name="AccountLimitUpdate" id="810" sinceVersion="5" description="Replaces all limits of some accounts. Only shard 0 and their gateway apply it">
    <field name="gateway" id="1" type="int32"/>
    <field name="accountCount" id="2" type="int32"/>
    <data name="limits" id="3" type="Bytes" description="For each account, its index and its LimitLevels"/>
  </sbe:message>

  <sbe:message name="UserRemoval" id="641" sinceVersion="5">
    <field name="userId" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="UsersImported" id="642" sinceVersion="5" description="Follows the users of a credentials file">
    <field name="fileRevision" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="ProfitFraction" id="251" sinceVersion="3" description="From a shard to shard 0, before it acknowledges a CloseDay">
    <field name="amount" id="1" type="int64" description="Less than one cent, in units of 10^-4"/>
  </sbe:message>

  <sbe:message name="FractionCollection" id="430" sinceVersion="4" description="After an upgrade during a settlement: passes all shards in order, and returns to its origin">
    <field name="amount" id="1" type="int64" description="The fractions of a cent so far, in units of 10^-4"/>
    <field name="originShard" id="2" type="int32"/>
    <field name="visitedCount" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="KillSwitch" id="145">
    <field name="party" id="1" type="int32" description="The index of the member, group or account"/>
    <field name="partyType" id="2" type="PartyType"/>
    <field name="engaged" id="3" type="Flag"/>
    <field name="ofMember" id="4" type="Flag" sinceVersion="5" description="TRUE for the member's own switch, which is independent of the exchange's"/>
  </sbe:message>

  <!-- Ends the trading day. The next day's prices precede it. -->
  <sbe:message name="CloseDay" id="146">
    <field name="tradingDay" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="ChangeEnd" id="147">
    <field name="changeNumber" id="1" type="int64"/>
  </sbe:message>

  <!-- Any group to shard 0: the answer to a ChangeEnd. A shard that has work left answers again when it is done. -->
  <sbe:message name="ChangeAck" id="148">
    <field name="changeNumber" id="1" type="int64"/>
    <field name="exceededLimitCount" id="2" type="int32" description="Changed limits that lots in use exceed"/>
    <field name="complete" id="3" type="Flag"/>
  </sbe:message>

  <!-- Sent on a CloseDay. Engine to every shard, behind the day's last fill. Gateway to every engine, behind the
       day's last order. -->
  <sbe:message name="DayClosed" id="149">
    <field name="tradingDay" id="1" type="int32"/>
  </sbe:message>

  <!-- Engine to shard 0, for the change history: a mark that an operator has set at the engine itself. -->
  <sbe:message name="MarkChange" id="150">
    <field name="price" id="1" type="int64"/>
    <field name="contract" id="2" type="int32"/>
    <data name="actor" id="3" type="Text"/>
  </sbe:message>

  <!-- Shard to engines and shards while a gateway is silent, and to every group after the shard's own outage. -->
  <sbe:message name="PeerProbe" id="180" sinceVersion="2">
    <field name="outageNs" id="1" type="int64" description="The outage that the shard has just ended, or 0"/>
  </sbe:message>

  <!-- The response to a PeerProbe. -->
  <sbe:message name="PeerReport" id="181" sinceVersion="2">
    <field name="connectedGatewayCount" id="1" type="int32" description="The gateways that renew their leases at the sender"/>
    <field name="ranDuringOutage" id="2" type="Flag"/>
  </sbe:message>

  <!-- An operator's mark or a settlement price of a release before 0.5.0, for the owner. That release's later fields are not read. -->
  <sbe:message name="MarkAnchor" id="160" sinceVersion="2">
    <field name="price" id="1" type="int64"/>
    <field name="stamp" id="2" type="int64"/>
    <field name="wallTimeUs" id="3" type="int64" description="Of the log entry at the engine, for metrics"/>
    <field name="closedDay" id="4" type="int32"/>
    <field name="contract" id="5" type="int32"/>
    <field name="openInterest" id="6" type="int64" sinceVersion="3"/>
    <field name="commandStamp" id="7" type="int64" sinceVersion="4" description="Orders the anchors of a contract. That of its CommandMark, or else the stamp"/>
  </sbe:message>

  <!-- An owner to every gateway and shard: the contracts of its products that have changed since its previous price set. -->
  <sbe:message name="PriceSet" id="500" sinceVersion="5">
    <field name="number" id="1" type="int64" description="Counts the owner's price sets, from 1"/>
    <field name="wallTimeUs" id="2" type="int64" description="Of the log entry at the owner, for metrics"/>
    <field name="closedDay" id="3" type="int32" description="The last trading day that the owner has closed"/>
    <field name="fromOperator" id="4" type="Flag" description="An operator's mark or a settlement caused it"/>
    <field name="complete" id="5" type="Flag" description="FALSE if a further message of this price set follows at once"/>
    <group name="contracts" id="6" dimensionType="GroupSize">
      <field name="mark" id="7" type="int64"/>
      <field name="low" id="8" type="int64" description="With high, the range of prices since the contract's confirmation or settlement"/>
      <field name="high" id="9" type="int64"/>
      <field name="lowerBound" id="10" type="int64" description="With upperBound, the day's widest limits, or an operator's mark beyond them"/>
      <field name="upperBound" id="11" type="int64"/>
      <field name="contract" id="12" type="int32"/>
      <field name="lead" id="13" type="Flag"/>
      <field name="idleLead" id="14" type="Flag" description="It is the lead, and only other contracts have traded for a while"/>
    </group>
  </sbe:message>

  <!-- Gateway or shard to engine, with at most one unanswered. -->
  <sbe:message name="PriceProbe" id="501" sinceVersion="5">
    <field name="requiresPolls" id="1" type="Flag" description="The engine polls early, and responds when those polls are answered"/>
  </sbe:message>

  <!-- The response to a PriceProbe, behind the price sets that contain the reports of these polls. -->
  <sbe:message name="PollAges" id="502" sinceVersion="5">
    <group name="engines" id="1" dimensionType="GroupSize">
      <field name="ageNs" id="2" type="int64" description="From the last answered poll of the engine to the probe's arrival, or 0 if the poll was later"/>
      <field name="engine" id="3" type="int32"/>
    </group>
    <group name="feeds" id="4" dimensionType="GroupSize" description="The owned products whose marks come from an outside feed">
      <field name="ageNs" id="5" type="int64" description="From the time of the feed's latest prices to the probe's arrival, or 0 if that time was later"/>
      <field name="product" id="6" type="int32"/>
    </group>
  </sbe:message>

  <!-- In an owner's log only: the rows of a feed's batch that concern its products. -->
  <sbe:message name="LoggedFeedMarks" id="840" sinceVersion="5">
    <field name="timeUs" id="1" type="int64" description="The Unix time at which the prices were current"/>
    <group name="marks" id="2" dimensionType="GroupSize">
      <field name="price" id="3" type="int64"/>
      <field name="contract" id="4" type="int32"/>
    </group>
  </sbe:message>

  <!-- An owner to every shard: the preceding price sets reflect the engine's first eventCount trades and operators' marks. -->
  <sbe:message name="PriceProgress" id="503" sinceVersion="5">
    <field name="eventCount" id="1" type="int64"/>
    <field name="engine" id="2" type="int32"/>
  </sbe:message>

  <!-- Engine to every shard, among the fills: an operator has confirmed the contract's earlier fills. -->
  <sbe:message name="MarkConfirmation" id="504" sinceVersion="5">
    <field name="contract" id="1" type="int32"/>
  </sbe:message>

  <!-- An operator's mark. Shard 0 sends it to the owner, which applies it, and to the engines of the marked contracts, which confirm
       their fills. An engine that has received a SetMark sends it to the owner. -->
  <sbe:message name="OperatorMark" id="505" sinceVersion="5">
    <field name="price" id="1" type="int64"/>
    <field name="contract" id="2" type="int32"/>
    <field name="closedDay" id="3" type="int32" description="From an engine, the last trading day that it has closed. Shard 0 sends -1"/>
    <field name="wholeProduct" id="4" type="Flag"/>
    <field name="markNumber" id="5" type="int64" description="From shard 0, its change number. From an engine, that of the contract's latest such mark"/>
  </sbe:message>

  <!-- An engine to shard 0: a SetMark beyond the daily limits waits for wider bounds. Shard 0 to all shards, and then to the gateways and
       that engine: the contract's bounds include the price. -->
  <sbe:message name="PriceBound" id="720" sinceVersion="5">
    <field name="price" id="1" type="int64"/>
    <field name="contract" id="2" type="int32"/>
  </sbe:message>

  <!-- Shard 0 to the engines of a product: an operator confirms the current marks and the fills so far. -->
  <sbe:message name="ConfirmMarks" id="506" sinceVersion="5">
    <field name="product" id="1" type="int32" description="-1 for all"/>
  </sbe:message>

  <!-- An owner to the contract's engine, after an operator's mark: earlier trades and orders no longer count toward the mark. It has no
       effect if the engine has had that mark from shard 0. -->
  <sbe:message name="DiscardEvidence" id="507" sinceVersion="5">
    <field name="markNumber" id="1" type="int64"/>
    <field name="contract" id="2" type="int32"/>
  </sbe:message>

  <!-- An owner to another engine of its products, with at most one unanswered. -->
  <sbe:message name="Poll" id="508" sinceVersion="5"/>

  <!-- Precedes a PollResponse, for each of the owner's contracts that has new trades or other values than in its last report. -->
  <sbe:message name="ContractReport" id="509" sinceVersion="5">
    <field name="bid" id="1" type="int64" description="At the depth of the mark volume, or the minimum value plus 1"/>
    <field name="offer" id="2" type="int64" description="At the depth of the mark volume, or the maximum value"/>
    <field name="settledOpenInterest" id="3" type="int64"/>
    <field name="markNumber" id="4" type="int64" description="Of the latest operator's mark that precedes all of this evidence"/>
    <field name="tradedLow" id="5" type="int64" description="With tradedHigh, the extremes that a mark volume of consecutive lots has reached"/>
    <field name="tradedHigh" id="6" type="int64"/>
    <field name="contract" id="7" type="int32"/>
    <group name="trades" id="8" dimensionType="GroupSize">
      <field name="price" id="9" type="int64"/>
      <field name="quantity" id="10" type="int32"/>
    </group>
  </sbe:message>

  <sbe:message name="PollResponse" id="510" sinceVersion="5">
    <field name="eventCount" id="1" type="int64" description="The sender's trades and operators' marks so far"/>
    <field name="closedDay" id="2" type="int32"/>
  </sbe:message>

  <!-- Sent only by release 0.4.0, from shard 0 to an engine: the mark of one contract by an operator's command. -->
  <sbe:message name="CommandMark" id="270" sinceVersion="4">
    <field name="price" id="1" type="int64"/>
    <field name="commandStamp" id="2" type="int64"/>
    <field name="contract" id="3" type="int32"/>
  </sbe:message>

  <!-- Engine to every shard after an upgrade, behind the fills that the response must include. -->
  <sbe:message name="PositionQuery" id="272" sinceVersion="4"/>

  <!-- The response to a PositionQuery, for each of the engine's contracts that the shard's members hold. -->
  <sbe:message name="PositionTotal" id="273" sinceVersion="4">
    <field name="longLots" id="1" type="int64"/>
    <field name="shortLots" id="2" type="int64"/>
    <field name="contract" id="3" type="int32" description="-1 in the last message, which has no lots"/>
  </sbe:message>

  <!-- Shard 0 to every engine, with a settlement's probe, and without any contract if it is rejected. The engine responds
       with a SettlementVerdict, and matches none of these contracts until the next such message or its close. -->
  <sbe:message name="UnpricedContracts" id="274" sinceVersion="4">
    <data name="contracts" id="1" type="Bytes" description="A little-endian bit set"/>
  </sbe:message>

  <!-- Shard to gateway, each second while feeds are stale. -->
  <sbe:message name="ExposureQuery" id="277" sinceVersion="4">
    <data name="tradeIds" id="1" type="Bytes" description="Big-endian int64 by engine: the shard's last trade id if the feed is stale, and otherwise -1"/>
  </sbe:message>

  <!-- The response, for each member of the shard with orders on those engines, or with later fills there. -->
  <sbe:message name="ExposureReport" id="278" sinceVersion="4">
    <field name="frozenAmount" id="1" type="int64" description="Of the orders on those engines. The maximum if there are later fills"/>
    <field name="member" id="2" type="int32" description="-1 in the last message, which has no amount"/>
  </sbe:message>

  <!-- A shard's leader to its own log. -->
  <sbe:message name="ArchiveCheckpoint" id="175">
    <field name="storedSegmentEnd" id="1" type="int32" description="Two replicas have synced the files of all lower segments"/>
    <field name="firstTradingDay" id="2" type="int32" description="Earlier days expire"/>
    <field name="segmentBytes" id="3" type="int32" description="The size at which segments are sealed from now on"/>
  </sbe:message>

  <!-- A shard's follower to its leader. -->
  <sbe:message name="ArchiveProgress" id="176">
    <field name="writtenSegmentEnd" id="1" type="int32" description="It has synced all lower segments that no checkpoint covers"/>
    <field name="retentionDays" id="2" type="int32" sinceVersion="4" description="Its own archive_retention_days"/>
  </sbe:message>

  <!-- Between a follower and its leader. -->
  <sbe:message name="ReadIndexRequest" id="280" sinceVersion="4">
    <field name="requestId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="ReadIndexResponse" id="281" sinceVersion="4">
    <field name="requestId" id="1" type="int64"/>
    <field name="readIndex" id="2" type="int64" description="No entry that was committed before the request follows it"/>
  </sbe:message>

  <!-- Between the replicas of a shard. -->
  <sbe:message name="ArchiveChunkRequest" id="177">
    <field name="segment" id="1" type="int32"/>
    <field name="position" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="ArchiveChunk" id="178">
    <field name="segment" id="1" type="int32"/>
    <field name="position" id="2" type="int32"/>
    <field name="fileLength" id="3" type="int32"/>
    <data name="content" id="4" type="Bytes" description="Empty if the sender has no such file"/>
  </sbe:message>

  <!-- Shard 0 to every gateway, as an operator's change: whether the member's closes pass without funds. -->
  <sbe:message name="CloseExemption" id="165">
    <field name="member" id="1" type="int32"/>
    <field name="exempt" id="2" type="Flag"/>
  </sbe:message>

  <!-- Shard 0 to every other shard, ahead of a settlement's probe. Consecutive messages cover all contracts in order. -->
  <sbe:message name="SettlementProposal" id="170">
    <data name="prices" id="1" type="Bytes" description="Big-endian int64; the null price forbids open positions"/>
  </sbe:message>

  <!-- The shard of a member to that of an account group: an expiry has closed lots that counted toward the group's limit. -->
  <sbe:message name="ExpiredLots" id="166" sinceVersion="3">
    <field name="resource" id="1" type="int64"/>
    <field name="weightedLots" id="2" type="int64"/>
  </sbe:message>

  <!-- The response to a complete SettlementProposal. -->
  <sbe:message name="SettlementVerdict" id="171">
    <data name="objection" id="1" type="Text" description="Empty if the shard can settle"/>
  </sbe:message>

  <!-- Shard to shard, after each settlement and after each deposit that lowers a deficit. -->
  <sbe:message name="DeficitReport" id="174" sinceVersion="3">
    <field name="amount" id="1" type="int64" description="The sum of the negative cash of the shard's members, negated"/>
    <field name="tradingDay" id="2" type="int32"/>
    <data name="members" id="3" type="Text" description="Their names and deficits, for operators"/>
  </sbe:message>

  <!-- Shard 0 to a member's shard: the member may withdraw its settlement gains so far. -->
  <sbe:message name="GainRelease" id="173" sinceVersion="3">
    <field name="member" id="1" type="int32"/>
  </sbe:message>

  <!-- In a ledger's log only: a range of the bytes of a LoggedCommand that is too long for one log command. -->
  <sbe:message name="LoggedCommandPart" id="172">
    <field name="digest" id="1" type="int64" description="Of the whole LoggedCommand"/>
    <field name="start" id="2" type="int32"/>
    <field name="totalLength" id="3" type="int32"/>
    <data name="content" id="4" type="Bytes"/>
  </sbe:message>

  <!-- Engine to gateway: the engine's limit slices cover the lots that the gateway's did not, so the order is accepted. -->
  <sbe:message name="OrderAdmitted" id="185" sinceVersion="2">
    <field name="orderKey" id="1" type="int64"/>
  </sbe:message>

  <!-- A gateway's leader to an engine's log, outside the channel: an uncommitted order will probably lack its lots. -->
  <sbe:message name="ReservationRequest" id="187" sinceVersion="3">
    <field name="requestId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="account" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
    <field name="quantity" id="5" type="int32"/>
    <field name="side" id="6" type="Side"/>
    <field name="gateway" id="7" type="int32"/>
  </sbe:message>

  <!-- Engine to gateway: the engine holds the lots for the next PlaceOrder with these terms and this reservableRequestId, which
       gets no OrderAdmitted. The gateway accepts its oldest such undecided order, or else responds with ReservationRelease. -->
  <sbe:message name="LotsReserved" id="188" sinceVersion="3">
    <field name="requestId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="account" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
    <field name="quantity" id="5" type="int32"/>
    <field name="side" id="6" type="Side"/>
  </sbe:message>

  <!-- Gateway to engine: no order matched a LotsReserved. -->
  <sbe:message name="ReservationRelease" id="189" sinceVersion="3">
    <field name="requestId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int32"/>
    <field name="account" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
    <field name="quantity" id="5" type="int32"/>
    <field name="side" id="6" type="Side"/>
  </sbe:message>

  <!-- Engine to shard: the demand for one position limit since the last report. It has no response. -->
  <sbe:message name="LimitDemand" id="186" sinceVersion="2">
    <field name="resource" id="1" type="int64"/>
    <field name="peakFrozen" id="2" type="int64" description="The most that live orders held of the engine's slice"/>
    <group name="misses" id="3" dimensionType="GroupSize">
      <field name="gateway" id="4" type="int32"/>
      <field name="epoch" id="5" type="int32" description="An epoch that the gateway has reached"/>
      <field name="missCount" id="6" type="int32" description="Its orders that needed the engine's slice"/>
    </group>
  </sbe:message>

  <!-- Shard 0 to the contract's engine: a trade between two accounts off the book, or the liquidation of one. -->
    <sbe:message name="PositionCorrection" id="660" sinceVersion="5">
        <field name="changeNumber" id="1" type="int64"/>
        <field name="price" id="2" type="int64" description="The null price for a liquidation at the market"/>
        <field name="bustedTradeId" id="3" type="int64"/>
        <field name="contract" id="4" type="int32"/>
        <field name="quantity" id="5" type="int32"/>
        <field name="buyer" id="6" type="int32" description="An account, or -1"/>
        <field name="seller" id="7" type="int32" description="An account, or -1"/>
        <field name="buyerEffect" id="8" type="Effect"/>
        <field name="sellerEffect" id="9" type="Effect"/>
        <field name="kind" id="10" type="Reason"/>
        <data name="groups" id="11" type="Bytes" description="A little-endian bit set of the receivers of the CorrectionEnd"/>
    </sbe:message>

    <!-- Engine to gateway: enter this order for a PositionCorrection. The response is a PlaceOrder or a DeskOrderRefusal. -->
    <sbe:message name="DeskOrder" id="661" sinceVersion="5">
        <field name="orderId" id="1" type="int64"/>
        <field name="price" id="2" type="int64"/>
        <field name="account" id="3" type="int32"/>
        <field name="contract" id="4" type="int32"/>
        <field name="quantity" id="5" type="int32"/>
        <field name="side" id="6" type="Side"/>
        <field name="effect" id="7" type="Effect" description="With AUTO, the order of a bust closes only as many lots as the account holds"/>
    </sbe:message>

    <sbe:message name="DeskOrderRefusal" id="662" sinceVersion="5">
        <field name="orderId" id="1" type="int64"/>
        <field name="reason" id="2" type="Reason"/>
    </sbe:message>

    <!-- Engine to the accounts' gateways and shards, behind the fills of a PositionCorrection. Each sends shard 0 a ChangeAck. -->
    <sbe:message name="CorrectionEnd" id="663" sinceVersion="5">
        <field name="changeNumber" id="1" type="int64"/>
        <field name="contract" id="2" type="int32"/>
        <field name="longAccount" id="3" type="int32" description="The account whose long lots may now exceed a limit, or -1"/>
        <field name="shortAccount" id="4" type="int32" description="The same for short lots"/>
    </sbe:message>

    <!-- Engine to shard 0: the outcome of a PositionCorrection. Without a filled lot, no CorrectionEnd is sent. -->
    <sbe:message name="CorrectionResult" id="664" sinceVersion="5">
        <field name="changeNumber" id="1" type="int64"/>
        <field name="tradeId" id="2" type="int64" description="Of a trade off the book, or 0"/>
        <field name="filledQuantity" id="3" type="int32"/>
        <field name="account" id="4" type="int32" description="Whose order has failed, or -1"/>
        <field name="reason" id="5" type="Reason" description="Why that order has failed, or NONE"/>
    </sbe:message>

    <!-- From shard 0, while an account changes its group. The account's gateway responds. An engine passes it to every shard, behind its
         fills. A shard does so too if forward is TRUE, and otherwise responds. -->
    <sbe:message name="RegroupingProbe" id="665" sinceVersion="5">
        <field name="probeNumber" id="1" type="int64"/>
        <field name="account" id="2" type="int32"/>
        <field name="forward" id="3" type="Flag"/>
        <field name="busy" id="4" type="Flag" description="The engine still holds a reservation of the account"/>
    </sbe:message>

    <sbe:message name="RegroupingStatus" id="666" sinceVersion="5">
        <field name="probeNumber" id="1" type="int64"/>
        <field name="busy" id="2" type="Flag" description="The account still has an order or a reservation"/>
    </sbe:message>

    <!-- The shard of a member to that of an account group: an account has joined or left the group with these lots. -->
    <sbe:message name="HeldLotsChange" id="667" sinceVersion="5">
        <field name="resource" id="1" type="int64"/>
        <field name="weightedLots" id="2" type="int64" description="Negative if the account has left"/>
    </sbe:message>

    <!-- Shard 0 to both gateways of a move: take no request of the account, and end its orders. To an engine, it only asks for the account's
       last order id. Answered by AccountReleased. -->
  <sbe:message name="ReleaseAccount" id="892" sinceVersion="5">
    <field name="moveNumber" id="1" type="int64"/>
    <field name="account" id="2" type="int32"/>
  </sbe:message>

  <!-- To shard 0. A target's goes through the member's shard, which then has the last confirmation of the account's earlier stay. -->
  <sbe:message name="AccountReleased" id="893" sinceVersion="5">
    <field name="moveNumber" id="1" type="int64"/>
    <field name="eventPosition" id="2" type="int64" description="Behind the gateway's MoveNotice"/>
    <field name="lastSequence" id="3" type="int64"/>
    <field name="lastOrderId" id="4" type="int64" description="An engine sets only this"/>
    <field name="previousDayOrderId" id="5" type="int64"/>
    <field name="lastFixId" id="6" type="int64" description="The lowest id that the gateway has given a FIX request"/>
    <field name="account" id="7" type="int32"/>
    <field name="group" id="8" type="int32" description="The gateway or engine that responds"/>
  </sbe:message>

  <!-- The member's shard to the new gateway of an account. It goes through shard 0, and so precedes that gateway's SetAccountGateway. -->
  <sbe:message name="MovedPosition" id="894" sinceVersion="5">
    <field name="longLots" id="1" type="int64"/>
    <field name="shortLots" id="2" type="int64"/>
    <field name="account" id="3" type="int32"/>
    <field name="contract" id="4" type="int32"/>
  </sbe:message>

  <!-- The first frame of each end of a connection between nodes. The fields before the nonce never move. -->
  <sbe:message name="PeerHello" id="200">
    <field name="protocolVersion" id="1" type="int32"/>
    <field name="sourceNode" id="2" type="int32"/>
    <field name="targetNode" id="3" type="int32"/>
    <field name="clusterId" id="4" type="int64"/>
    <field name="openingDigest" id="5" type="int64" description="Of the opening data and the settings that all nodes must share"/>
    <field name="nonceHigh" id="6" type="int64"/>
    <field name="nonceLow" id="7" type="int64"/>
    <field name="sourceIncarnation" id="8" type="int32" sinceVersion="5"/>
    <field name="targetIncarnation" id="9" type="int32" sinceVersion="5" description="The highest that the sender knows"/>
  </sbe:message>

  <!-- The second frame of each end. -->
  <sbe:message name="PeerProof" id="201">
    <data name="mac" id="1" type="Bytes" description="HMAC-SHA256 of the sender's side and both PeerHellos under the peer secret"/>
  </sbe:message>

  <!-- A command in an engine's log: cancel a member's orders, also those that are still in a channel. -->
  <sbe:message name="CancelAll" id="210" sinceVersion="2">
    <field name="member" id="1" type="int32"/>
    <field name="account" id="2" type="int32" description="Null for all of the member's accounts"/>
  </sbe:message>

  <!-- A command in an engine's log before a CancelAll, and then from the engine to the gateway before its CancelNotice. The gateway
       refuses the new orders that the client had sent before the cancel. -->
  <sbe:message name="RetractOrders" id="290" sinceVersion="4">
    <field name="clientId" id="1" type="int64"/>
    <field name="endRequestId" id="2" type="int64" description="The requests below it are retracted"/>
    <field name="member" id="3" type="int32"/>
    <field name="account" id="4" type="int32" description="Null for all of the member's accounts"/>
    <field name="gateway" id="5" type="int32"/>
  </sbe:message>

  <!-- The first command of the entry with which "cluster recover" ends each group's checkpoint. -->
  <sbe:message name="BeginRecovery" id="870" sinceVersion="5">
    <field name="skippedNumberCount" id="1" type="int64" description="Exceeds the event positions, sequence numbers and trades of the lost interval"/>
  </sbe:message>

  <!-- A command in an engine's log: no replica of the gateway responds to the engine's leader. -->
  <sbe:message name="GatewayLost" id="211" sinceVersion="2">
    <field name="gateway" id="1" type="int32"/>
  </sbe:message>

  <!-- Engine to gateway, after a CancelAll or a GatewayLost. The engine cancels each such order that precedes the
       CancelNoticeAck. -->
  <sbe:message name="CancelNotice" id="212" sinceVersion="2">
    <field name="member" id="1" type="int32" description="Null for the orders with cancelOnDisconnect"/>
    <field name="account" id="2" type="int32" description="Null for all accounts"/>
  </sbe:message>

  <sbe:message name="CancelNoticeAck" id="213" sinceVersion="2">
    <field name="member" id="1" type="int32"/>
    <field name="account" id="2" type="int32"/>
  </sbe:message>

  <!-- A gateway's leader to an engine's log, outside the channel: a RemoveOrder that the gateway has yet to commit. -->
  <sbe:message name="ForwardedCancel" id="214" sinceVersion="2">
    <field name="orderKey" id="1" type="int64"/>
    <field name="gateway" id="2" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
