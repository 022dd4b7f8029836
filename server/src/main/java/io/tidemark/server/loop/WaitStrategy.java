package io.tidemark.server.loop;

/**
 * What a busy {@link EventLoop} does between two iterations. An idle loop always blocks. The measurements are in {@code
 * journal/one-commit-path.md}.
 *
 * @param pollTimeNs how long it polls for input before it blocks, which saves the time of a wake-up
 * @param minPeriodNs the least time between the starts of two iterations, which gives larger batches
 */
public record WaitStrategy(long pollTimeNs, long minPeriodNs) {
    static final WaitStrategy BLOCKING = new WaitStrategy(0, 0);

    /**
     * Gateways are on the path of every accept, so their loops poll. Others do only on a core that nothing else uses.
     *
     * @param hasSpareCapacity whether each loop has a core, and packets are cheap
     */
    public static WaitStrategy selectStrategy(boolean isGateway, boolean isPinned, boolean hasSpareCapacity) {
        if (hasSpareCapacity) {
            return isGateway || isPinned ? new WaitStrategy(500_000, 0) : new WaitStrategy(0, 200_000);
        }
        return new WaitStrategy(0, isGateway ? 400_000 : 800_000);
    }
}
