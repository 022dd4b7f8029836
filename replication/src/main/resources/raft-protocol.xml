<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between the three replicas of one group. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe"
                   package="io.tidemark.replication.log.raft.wire" id="3" version="5" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="ExclusionRecord" description="The fields of the class Exclusion">
      <type name="term" primitiveType="int64"/>
      <type name="step" primitiveType="int64"/>
      <type name="phase" primitiveType="int32"/>
      <type name="replica" primitiveType="int32"/>
      <type name="index" primitiveType="int64"/>
    </composite>
    <enum name="VoteKind" encodingType="uint8">
      <validValue name="PRE_VOTE" description="Asks whether a vote would be granted, and changes nothing">0</validValue>
      <validValue name="VOTE">1</validValue>
    </enum>
    <enum name="VoteResult" encodingType="uint8">
      <validValue name="REFUSED">0</validValue>
      <validValue name="GRANTED">1</validValue>
      <validValue name="GRANTED_WHILE_RECOVERING" description="Counts only in a unanimous election">2</validValue>
    </enum>
    <set name="TermFlags" encodingType="uint8">
      <choice name="termKnown" description="The sender has checked its term and exclusion record with its peers">0</choice>
    </set>
    <set name="AppendFlags" encodingType="uint8">
      <choice name="logStart" description="The leader has no earlier entry: on a mismatch, fetch its snapshot">0</choice>
      <choice name="snapshotDue" description="The receiver is to save the next snapshot of the group">1</choice>
    </set>
    <set name="FollowerFlags" encodingType="uint8">
      <choice name="recovering">0</choice>
      <choice name="applyDelayed" description="Saving a snapshot, or far behind with applying">1</choice>
    </set>
    <set name="ProbeFlags" encodingType="uint8">
      <choice name="declinesLeadership" description="The sender has recently handed over, is busy, or has a skewed clock">0</choice>
      <choice name="commitStalled" description="The sender leads, and has been unable to commit for a second">1</choice>
    </set>
  </types>

  <!-- From a starting replica to both peers. -->
  <sbe:message name="TermRequest" id="1">
    <field name="nonce" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="TermResponse" id="2">
    <field name="nonce" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="exclusion" id="3" type="ExclusionRecord" sinceVersion="2"/>
    <field name="flags" id="4" type="TermFlags" sinceVersion="3"/>
    <field name="lastIndex" id="5" type="int64" sinceVersion="5"/>
  </sbe:message>

  <sbe:message name="VoteRequest" id="3">
    <field name="nonce" id="1" type="int64"/>
    <field name="term" id="2" type="int64" description="The term that the candidate would lead"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="lastTerm" id="4" type="int64"/>
    <field name="kind" id="5" type="VoteKind"/>
    <field name="exclusion" id="6" type="ExclusionRecord" sinceVersion="2"/>
  </sbe:message>

  <sbe:message name="VoteResponse" id="4">
    <field name="nonce" id="1" type="int64"/>
    <field name="term" id="2" type="int64" description="The current term of the voter"/>
    <field name="result" id="3" type="VoteResult"/>
  </sbe:message>

  <!-- Log records fill the rest of the message. Without any it is a heartbeat or a probe. -->
  <sbe:message name="Append" id="5">
    <field name="term" id="1" type="int64"/>
    <field name="previousIndex" id="2" type="int64"/>
    <field name="previousTerm" id="3" type="int64"/>
    <field name="commitIndex" id="4" type="int64"/>
    <field name="lastIndex" id="5" type="int64" description="The end of the log of the leader"/>
    <field name="snapshotIndex" id="6" type="int64"/>
    <field name="streamId" id="7" type="int32" description="Changes when the leader rewinds; echoed by responses"/>
    <field name="flags" id="8" type="AppendFlags"/>
  </sbe:message>

  <sbe:message name="AppendAccepted" id="6">
    <field name="term" id="1" type="int64"/>
    <field name="matchIndex" id="2" type="int64" description="The logs are equal up to here"/>
    <field name="syncedIndex" id="3" type="int64" description="Equal and durable up to here"/>
    <field name="snapshotIndex" id="4" type="int64"/>
    <field name="streamId" id="5" type="int32"/>
    <field name="flags" id="6" type="FollowerFlags"/>
  </sbe:message>

  <sbe:message name="AppendRejected" id="7">
    <field name="term" id="1" type="int64"/>
    <field name="nextIndex" id="2" type="int64" description="Where the leader should try next"/>
    <field name="streamId" id="3" type="int32"/>
  </sbe:message>

  <!-- The sender has stopped leading, so nobody needs to wait for a timeout. -->
  <sbe:message name="Resignation" id="8">
    <field name="term" id="1" type="int64"/>
    <field name="successor" id="2" type="int32" description="The replica that is to take over, or -1"/>
  </sbe:message>

  <sbe:message name="SnapshotRequest" id="9">
    <field name="snapshotIndex" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
    <field name="chunkCount" id="3" type="int32" sinceVersion="4"/>
  </sbe:message>

  <!-- Bytes of the snapshot file fill the rest of the message. A chunk of less than 64 KiB is the last. -->
  <sbe:message name="SnapshotChunk" id="10">
    <field name="snapshotIndex" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
  </sbe:message>


  <!-- From a leader, until the follower confirms this record or a later one. -->
  <sbe:message name="ExclusionUpdate" id="12" sinceVersion="2">
    <field name="term" id="1" type="int64"/>
    <field name="exclusion" id="2" type="ExclusionRecord"/>
  </sbe:message>

  <sbe:message name="ExclusionSynced" id="13" sinceVersion="2">
    <field name="term" id="1" type="int64"/>
    <field name="exclusion" id="2" type="ExclusionRecord" description="The record on the disk of the sender"/>
  </sbe:message>

  <!-- From every replica to both peers, about 20 times a second. -->
  <sbe:message name="Probe" id="14" sinceVersion="2">
    <field name="nonce" id="1" type="int64" description="Identifies the process of the sender"/>
    <field name="sendTimeNs" id="2" type="int64"/>
    <field name="echoNonce" id="3" type="int64" description="Of the latest probe from the receiver"/>
    <field name="echoTimeNs" id="4" type="int64"/>
    <field name="echoDelayNs" id="5" type="int64" description="The time since that probe was read"/>
    <field name="thirdRoundTripNs" id="6" type="int64" description="Between the sender and the third replica"/>
    <field name="localDelayNs" id="7" type="int64" description="How long the sender waits for its disk and CPU"/>
    <field name="leaderTerm" id="9" type="int64" description="The latest term, if the sender led it, or 0"/>
    <field name="termAgeNs" id="10" type="int64"/>
    <field name="firstPayloadIndex" id="11" type="int64" description="The first entry of that term that is not empty"/>
    <field name="flags" id="12" type="ProbeFlags"/>
    <field name="thirdSilenceNs" id="13" type="int64" sinceVersion="3"
           description="The age of the latest probe of the sender that the third replica has echoed"/>
    <field name="wallTimeUs" id="14" type="int64" sinceVersion="5"/>
  </sbe:message>

  <!-- A VoteRequest or VoteResponse fills the rest of the message. The third replica passes it on unchanged. -->
  <sbe:message name="RelayedVote" id="15" sinceVersion="3">
    <field name="destination" id="1" type="int32"/>
  </sbe:message>

  <!-- Asks for a part of an older file, which the sender's log lacks. -->
  <sbe:message name="HistoryRequest" id="16" sinceVersion="4">
    <field name="nonce" id="1" type="int64"/>
    <field name="minIndex" id="2" type="int64" description="The segment with this entry, unless a snapshot is in the range"/>
    <field name="maxIndex" id="3" type="int64" description="The latest snapshot from minIndex up to this index"/>
    <field name="fileOffset" id="4" type="int64"/>
  </sbe:message>

  <!-- Bytes of the file fill the rest of the message. A chunk of less than 64 KiB is the last, and a missing file is empty. -->
  <sbe:message name="HistoryChunk" id="17" sinceVersion="4">
    <field name="nonce" id="1" type="int64"/>
    <field name="snapshotIndex" id="2" type="int64" description="0 for a segment"/>
  </sbe:message>
</sbe:messageSchema>
