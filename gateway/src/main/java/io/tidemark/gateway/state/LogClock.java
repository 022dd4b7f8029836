package io.tidemark.gateway.state;

/** The times of the entry that the gateway applies, or has applied last. */
public final class LogClock {
    private long nowNs;
    private long wallTimeUs;

    public void beginEntry(long logTimeNs, long wallTimeUs) {
        nowNs = logTimeNs;
        this.wallTimeUs = wallTimeUs;
    }

    public long getNowNs() {
        return nowNs;
    }

    public long getWallTimeUs() {
        return wallTimeUs;
    }
}
