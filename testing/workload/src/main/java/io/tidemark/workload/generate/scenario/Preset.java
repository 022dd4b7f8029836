package io.tidemark.workload.generate.scenario;

/** The default size of a generated exchange and its traffic. */
public enum Preset {
    /** Runs on two cores. */
    SMALL(3, 2, 6, 12, 300, 2_000, 10),

    /** The full-size exchange at its peak rate. */
    TIDEMARK(48, 16, 64, 220, 90_000, 300_000, 60);

    final int gatewayCount;
    final int engineCount;
    final int productCount;
    final int memberCount;
    final int accountCount;
    final int ordersPerSecond;
    final int durationSeconds;

    Preset(
            int gatewayCount,
            int engineCount,
            int productCount,
            int memberCount,
            int accountCount,
            int ordersPerSecond,
            int durationSeconds) {
        this.gatewayCount = gatewayCount;
        this.engineCount = engineCount;
        this.productCount = productCount;
        this.memberCount = memberCount;
        this.accountCount = accountCount;
        this.ordersPerSecond = ordersPerSecond;
        this.durationSeconds = durationSeconds;
    }
}
