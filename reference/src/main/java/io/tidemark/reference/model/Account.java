package io.tidemark.reference.model;

/**
 * A row of {@code accounts.csv}.
 *
 * @param member the index of its member
 * @param gateway its home gateway
 * @param group the index of its account group, or {@code ReferenceData.NO_GROUP}
 */
public record Account(String name, int member, int gateway, int group) {}
