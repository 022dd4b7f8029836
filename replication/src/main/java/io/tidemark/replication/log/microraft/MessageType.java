package io.tidemark.replication.log.microraft;

/** A message starts with {@link #VERSION}, one of these types and the sender's term. */
final class MessageType {
    static final byte VERSION = 1;

    static final byte APPEND_REQUEST = 1;
    static final byte APPEND_SUCCESS = 2;
    static final byte APPEND_FAILURE = 3;
    static final byte SNAPSHOT_REQUEST = 4;
    static final byte SNAPSHOT_RESPONSE = 5;
    static final byte PRE_VOTE_REQUEST = 6;
    static final byte PRE_VOTE_RESPONSE = 7;
    static final byte VOTE_REQUEST = 8;
    static final byte VOTE_RESPONSE = 9;
    static final byte TRIGGER_ELECTION = 10;

    private MessageType() {}
}
