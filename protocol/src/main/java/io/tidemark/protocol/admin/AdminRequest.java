package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.protocol.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to a group's leader, with a result of type {@code R}. A node serves every request in the same way:
 *
 * <ol>
 *   <li>It checks the user's permission and {@link #isServedBy}.
 *   <li>For a {@link LedgerRequest.Submit}, a {@link CancelRequest.CancelAll} or {@link FeedMarks} only, it appends a command to the log.
 *   <li>It waits for a read barrier, then calls {@link #readResult} on the event-loop thread. Results are immutable, so
 *       any thread may encode them.
 * </ol>
 *
 * Every request may be sent again after a failover.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface AdminRequest<R>
        permits AdminRequest.GetCounters,
                AdminRequest.GetActivity,
                AdminRequest.GetHeldFunds,
                AdminRequest.ListCreditChecks,
                AdminRequest.GetIdleLots,
                AdminRequest.ListWorkingLots,
                AdminRequest.GetEngineProgress,
                AdminRequest.GetLeaderTime,
                ArchiveQuery,
                CancelRequest,
                GatewayQuery,
                UsageQuery,
                FeedMarks,
                LedgerRequest {
    boolean isServedBy(Role role);

    /** Reads the result, or throws an {@code InvalidInputException} that names the bad field. Changes no state. */
    R readResult(GroupView view);

    /** Reads the counters of any group. */
    record GetCounters() implements AdminRequest<Counters> {
        @Override
        public boolean isServedBy(Role role) {
            return true;
        }

        @Override
        public Counters readResult(GroupView view) {
            return view.getCounters();
        }
    }

    /** Reads a gateway's activity. The state machine has no latencies, so the node adds them to the result. */
    record GetActivity() implements AdminRequest<GatewayActivity> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.GATEWAY;
        }

        @Override
        public GatewayActivity readResult(GroupView view) {
            return new GatewayActivity(view.getCounters(), List.of());
        }
    }

    /** Reads the funds that a gateway or an engine holds. */
    record GetHeldFunds(@Nullable String member) implements AdminRequest<List<HeldFunds>> {
        @Override
        public boolean isServedBy(Role role) {
            return role != Role.LEDGER;
        }

        @Override
        public List<HeldFunds> readResult(GroupView view) {
            return ((GroupView.HolderView) view).listHeldFunds(member);
        }
    }

    /** Reads a gateway's slice misses by member, which show whose funds or limits are too small to slice. */
    record ListCreditChecks() implements AdminRequest<List<CreditChecks>> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.GATEWAY;
        }

        @Override
        public List<CreditChecks> readResult(GroupView view) {
            return ((GroupView.GatewayView) view).listCreditChecks();
        }
    }

    /** Reads a gateway's idle weighted lots of each of {@code resources}, in the same order. */
    record GetIdleLots(List<Long> resources) implements AdminRequest<List<Long>> {
        public GetIdleLots {
            resources = List.copyOf(resources);
            Page.checkRowCount("resources", resources.size());
        }

        @Override
        public boolean isServedBy(Role role) {
            return role == Role.GATEWAY;
        }

        @Override
        public List<Long> readResult(GroupView view) {
            return resources.stream()
                    .map(((GroupView.GatewayView) view)::getIdleLots)
                    .toList();
        }
    }

    /** Reads a gateway's working lots. Each page sums one range of its orders, so a limit can be on several pages. */
    record ListWorkingLots(Page.Cursor start) implements AdminRequest<Page<WorkingLots>> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.GATEWAY;
        }

        @Override
        public Page<WorkingLots> readResult(GroupView view) {
            return ((GroupView.GatewayView) view).listWorkingLots(start);
        }
    }

    /** Reads the time on which the deadline of a {@link CancelRequest.CancelAll} is based. The node responds, not its state machine. */
    record GetLeaderTime() implements AdminRequest<LeaderTime> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.ENGINE;
        }

        @Override
        public LeaderTime readResult(GroupView view) {
            throw new UnsupportedOperationException("a state machine has no leader's clock");
        }
    }

    /** Reads, for each shard, what it must have received to reflect the engine's fills and marks so far. */
    record GetEngineProgress() implements AdminRequest<List<FeedPosition>> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.ENGINE;
        }

        @Override
        public List<FeedPosition> readResult(GroupView view) {
            return ((GroupView.EngineView) view).listFeedPositions();
        }
    }
}
