package io.tidemark.server.session;

/** What a session knows of its connection. */
public record Client(Identity identity, LogonOptions options, ClientOutput output) {}
