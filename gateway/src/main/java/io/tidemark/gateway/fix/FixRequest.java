package io.tidemark.gateway.fix;

/** A new order, cancel or replace that the gateway has not answered yet. */
record FixRequest(FixOrder order, String clOrdId) {}
