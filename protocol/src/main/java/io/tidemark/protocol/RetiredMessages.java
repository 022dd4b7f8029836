package io.tidemark.protocol;

/** The templates of earlier releases that can be in a channel at an upgrade, and that their receivers ignore. Their ids are never reused. */
public final class RetiredMessages {
    private RetiredMessages() {}

    public static boolean isRetired(int templateId) {
        return switch (templateId) {
            // The feeds of marks before 0.5.0, which each owner's first price set replaces. Only the owner applies a
            // MarkAnchor (160).
            case 113, 160, 161, 162, 163, 164, 271, 275, 276, 279, 370, 371, 372, 413 -> true;
            default -> false;
        };
    }
}
