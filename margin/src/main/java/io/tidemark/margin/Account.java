package io.tidemark.margin;

/**
 * A row of {@code accounts.csv}.
 *
 * @param member the index of its member
 * @param gateway its home gateway
 * @param group the index of its account group, or {@link ReferenceData#NO_GROUP}
 */
public record Account(String name, int member, int gateway, int group) {}
