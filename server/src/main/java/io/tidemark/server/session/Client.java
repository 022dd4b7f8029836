package io.tidemark.server.session;

/** What a session knows of its connection. */
record Client(Identity identity, LogonOptions options, ClientOutput output) {}
