package io.tidemark.client.desk;

import io.tidemark.protocol.admin.Scope;

/**
 * One side of one position limit, in weighted lots.
 *
 * @param working the lots of live opening orders. Those at an unreachable gateway are omitted
 */
public record LimitUsage(
        Scope scope, String id, String product, boolean longSide, long limit, long held, long working) {}
