<?xml version="1.0" encoding="UTF-8"?>
<!-- Types shared by both schemas. Enum values are stored in logs: append new ones, and never renumber. -->
<types>
  <composite name="messageHeader">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="templateId" primitiveType="uint16"/>
    <type name="schemaId" primitiveType="uint16"/>
    <type name="version" primitiveType="uint16"/>
  </composite>
  <type name="ReleaseName" primitiveType="char" length="16" characterEncoding="US-ASCII"/>
  <composite name="GroupSize">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="numInGroup" primitiveType="uint32" maxValue="1073741824"/>
  </composite>
  <composite name="Bytes">
    <type name="length" primitiveType="uint32" maxValue="1073741824"/>
    <type name="varData" primitiveType="uint8" length="0"/>
  </composite>
  <composite name="Text">
    <type name="length" primitiveType="uint32" maxValue="1073741824"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
  </composite>
  <enum name="Side" encodingType="uint8">
    <validValue name="BUY">0</validValue>
    <validValue name="SELL">1</validValue>
  </enum>
  <enum name="Effect" encodingType="uint8">
    <validValue name="OPEN">0</validValue>
    <validValue name="CLOSE">1</validValue>
    <validValue name="AUTO">2</validValue>
  </enum>
  <enum name="TimeInForce" encodingType="uint8">
    <validValue name="DAY">0</validValue>
    <validValue name="IOC">1</validValue>
  </enum>
  <enum name="SelfMatchAction" encodingType="uint8">
    <validValue name="CANCEL_RESTING">0</validValue>
    <validValue name="CANCEL_INCOMING">1</validValue>
  </enum>
  <enum name="EventType" encodingType="uint8">
    <validValue name="ACCEPTED">0</validValue>
    <validValue name="REJECTED">1</validValue>
    <validValue name="REPLACED">2</validValue>
    <validValue name="REPLACE_REJECTED">3</validValue>
    <validValue name="FILLED">4</validValue>
    <validValue name="CANCELLED">5</validValue>
    <validValue name="CANCEL_REJECTED">6</validValue>
  </enum>
  <enum name="TransferType" encodingType="uint8">
    <validValue name="DEPOSIT">0</validValue>
    <validValue name="WITHDRAW">1</validValue>
  </enum>
  <enum name="Flag" encodingType="uint8">
    <validValue name="FALSE">0</validValue>
    <validValue name="TRUE">1</validValue>
  </enum>
  <enum name="UserRole" encodingType="uint8">
    <validValue name="MEMBER" description="A member or one of its users">0</validValue>
    <validValue name="READ_ONLY" description="Reads everything">1</validValue>
    <validValue name="OPERATOR" description="Reads everything, moves funds and sends commands">2</validValue>
  </enum>
  <enum name="ErrorCode" encodingType="uint8">
    <validValue name="MALFORMED_FRAME">0</validValue>
    <validValue name="UNSUPPORTED_VERSION">1</validValue>
    <validValue name="AUTHENTICATION_FAILED">2</validValue>
    <validValue name="NOT_AUTHORIZED">3</validValue>
    <validValue name="UNEXPECTED_MESSAGE">4</validValue>
    <validValue name="SESSION_REPLACED">5</validValue>
    <validValue name="IDLE_TIMEOUT" description="The client may connect again">6</validValue>
    <validValue name="LIMIT_EXCEEDED" description="The client may connect again later">7</validValue>
  </enum>
  <enum name="AdminStatus" encodingType="uint8">
    <validValue name="OK">0</validValue>
    <validValue name="INVALID_REQUEST">1</validValue>
    <validValue name="NOT_AUTHORIZED">2</validValue>
    <validValue name="RETRY" description="The node is not the leader or is overloaded">3</validValue>
  </enum>
  <enum name="PartyType" encodingType="uint8">
    <validValue name="MEMBER">0</validValue>
    <validValue name="GROUP">1</validValue>
    <validValue name="ACCOUNT">2</validValue>
  </enum>
  <enum name="LimitKind" encodingType="uint8">
    <validValue name="MARGIN_CALL" description="A member's requirement, of its marked equity">0</validValue>
    <validValue name="FUNDS" description="A member's frozen and collected margin, of its recorded equity">1</validValue>
    <validValue name="CREDIT" description="An account's margin and freezes, of its credit limit">2</validValue>
    <validValue name="LONG_POSITION" description="Held and working weighted lots, of a position limit">3</validValue>
    <validValue name="SHORT_POSITION">4</validValue>
  </enum>
  <enum name="Reason" encodingType="uint8">
    <validValue name="NONE">0</validValue>
    <validValue name="UNKNOWN_ACCOUNT">1</validValue>
    <validValue name="UNKNOWN_MEMBER">2</validValue>
    <validValue name="UNKNOWN_CONTRACT">3</validValue>
    <validValue name="UNKNOWN_ORDER">4</validValue>
    <validValue name="INVALID_ORDER_ID">5</validValue>
    <validValue name="DUPLICATE_ORDER_ID">6</validValue>
    <validValue name="INVALID_QUANTITY">7</validValue>
    <validValue name="INVALID_PRICE">8</validValue>
    <validValue name="INVALID_AMOUNT">9</validValue>
    <validValue name="INVALID_FIELD">10</validValue>
    <validValue name="PRICE_LIMIT">11</validValue>
    <validValue name="MAX_ORDER_SIZE">12</validValue>
    <validValue name="INSUFFICIENT_POSITION">13</validValue>
    <validValue name="MEMBER_POSITION_LIMIT">14</validValue>
    <validValue name="GROUP_POSITION_LIMIT">15</validValue>
    <validValue name="MARGIN_CALL">16</validValue>
    <validValue name="INSUFFICIENT_FUNDS">17</validValue>
    <validValue name="CREDIT_UNAVAILABLE">18</validValue>
    <validValue name="GATEWAY_FENCED">19</validValue>
    <validValue name="ENGINE_UNAVAILABLE">20</validValue>
    <validValue name="OVERLOADED">21</validValue>
    <validValue name="NOT_AUTHORIZED">22</validValue>
    <validValue name="DUPLICATE_TRANSFER_ID">23</validValue>
    <validValue name="CANCEL_REQUESTED">24</validValue>
    <validValue name="IOC_UNFILLED">25</validValue>
    <validValue name="SHORTFALL">26</validValue>
    <validValue name="KILL_SWITCH">27</validValue>
    <validValue name="DISCONNECTED">28</validValue>
    <validValue name="EXPIRED">29</validValue>
    <validValue name="HALTED" description="A session opened with schema version 2 or below receives KILL_SWITCH instead">30</validValue>
        <!-- The desk's corrections: on their fills, and on the orders that they cancel or reject. A session of schema version 4 or below receives none of these. -->
        <validValue name="LIQUIDATION">40</validValue>
        <validValue name="TRADE_BUSTED">41</validValue>
        <validValue name="TRADE_ENTERED">42</validValue>
        <validValue name="POSITION_TRANSFERRED">43</validValue>
        <validValue name="ACCOUNT_REGROUPED">44</validValue>
    <!-- Account limits and order protections. A session of schema version 4 or below receives the nearest earlier reason instead. -->
    <validValue name="ACCOUNT_CREDIT_LIMIT">50</validValue>
    <validValue name="ACCOUNT_POSITION_LIMIT">51</validValue>
    <validValue name="ACCOUNT_ORDER_SIZE">52</validValue>
    <validValue name="PRODUCT_NOT_ALLOWED">53</validValue>
    <validValue name="CLOSE_ONLY">54</validValue>
    <validValue name="PRICE_BAND">55</validValue>
    <validValue name="MAX_ORDER_VALUE">56</validValue>
    <validValue name="RATE_LIMIT">57</validValue>
    <validValue name="SELF_MATCH">58</validValue>
    <validValue name="ACCOUNT_MOVED" description="Cancels the orders of an account that changes its gateway. As a RequestResult, the request was not applied and belongs to the account's next gateway. A session of schema version 4 or below receives CANCEL_REQUESTED and UNKNOWN_ACCOUNT">65</validValue>
  </enum>
</types>
