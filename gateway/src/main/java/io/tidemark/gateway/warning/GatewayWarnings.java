package io.tidemark.gateway.warning;

import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.warning.Warning;
import io.tidemark.reference.warning.WarningAudience;
import io.tidemark.reference.warning.WarningBoard;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Keeps the warnings that the gateway's sessions receive, and runs the periodic work behind them. */
public final class GatewayWarnings {
    private static final long REVIEW_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    public final WarningBoard board;
    public final WarningAudience audience;
    public final DeniedUses deniedUses;
    public final AccountUses uses;

    private final ExchangeSettings settings;
    private final LogClock clock;
    private final GatewayCounters counters;
    private final FrozenReports frozenReports;
    private final AccountWarnings accountWarnings;
    private Consumer<Warning> listener = warning -> {};

    private long nextReviewNs;
    private long reviewedEventCount;

    public GatewayWarnings(
            int gateway,
            GroupLayout layout,
            ExchangeSettings settings,
            LogClock clock,
            AccountStates accounts,
            AccountUses uses,
            GatewayCounters counters,
            MessageSink sink,
            MessageWriter writer) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        board = new WarningBoard(warning -> listener.accept(warning));
        audience = new WarningAudience(gateway, settings::getReferenceData);
        deniedUses = new DeniedUses(clock);
        frozenReports = new FrozenReports(layout, accounts, sink, writer);
        this.uses = uses;
        accountWarnings = new AccountWarnings(settings, clock, accounts, uses, board);
    }

    /** {@code changeListener} is part of the replicated state, and receives each change of a level. */
    public void setListener(Consumer<Warning> changeListener) {
        listener = changeListener;
    }

    /** Follows new marks or settings, which change uses and limits without an event. */
    public void requestReview() {
        reviewedEventCount = -1;
    }

    public void endEntry(int epoch) {
        if (clock.getNowNs() >= nextReviewNs) {
            nextReviewNs = clock.getNowNs() + REVIEW_INTERVAL_NS;
            reviewedEventCount = counters.eventCount;
            frozenReports.sendReports(epoch, settings.getReferenceData().getMemberCount());
            deniedUses.removeOutdatedUses();
            accountWarnings.startPass();
        }
        accountWarnings.endEntry();
    }

    /** Without events, the probes of the engines cause an entry every 0.5 s. */
    public long getNextDeadlineNs() {
        return Math.min(
                accountWarnings.getNextDeadlineNs(),
                counters.eventCount == reviewedEventCount ? StateMachine.NO_DEADLINE : nextReviewNs);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, nextReviewNs, reviewedEventCount);
        frozenReports.writeSnapshot(output);
        deniedUses.writeSnapshot(output);
        board.writeSnapshot(output);
        accountWarnings.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextReviewNs = input.readLong();
        reviewedEventCount = input.readLong();
        frozenReports.readSnapshot(input);
        deniedUses.readSnapshot(input);
        board.readSnapshot(input);
        accountWarnings.readSnapshot(input);
    }
}
