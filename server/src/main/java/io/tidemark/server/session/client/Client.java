package io.tidemark.server.session.client;

/** What a session knows of its connection. */
public record Client(Identity identity, LogonOptions options, ClientOutput output) {}
