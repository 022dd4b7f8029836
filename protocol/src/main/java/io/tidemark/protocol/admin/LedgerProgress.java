package io.tidemark.protocol.admin;

import java.util.List;

/**
 * How current a shard's figures are.
 *
 * @param feeds what it has received from each engine
 * @param latestVersion increases with every change of a mark or a margin rate
 * @param correctedVersion every member's figures reflect at least this version
 */
public record LedgerProgress(List<FeedPosition> feeds, long latestVersion, long correctedVersion) {}
