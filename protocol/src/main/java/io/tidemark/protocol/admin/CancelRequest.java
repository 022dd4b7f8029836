package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request about the cancel of all orders of {@code member} at one engine, or of {@code account} unless that is null. The
 * result lists the gateways that have not acknowledged it. The engine cancels each such order that arrives from them.
 */
public sealed interface CancelRequest extends AdminRequest<List<Integer>> {
    String member();

    @Nullable
    String account();

    /**
     * The node logs {@link GroupView.EngineView#encodeCancelAll} before it reads the result. After {@code deadline} it logs nothing, and
     * responds with {@link #EXPIRED_MESSAGE}.
     */
    record CancelAll(
            String member,
            @Nullable String account,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<Retraction> retractions,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LeaderTime deadline)
            implements CancelRequest {
        public static final String EXPIRED_MESSAGE = "deadline: it has passed, or the engine's leader has changed";

        public CancelAll(String member, @Nullable String account) {
            this(member, account, null);
        }

        public CancelAll(String member, @Nullable String account, @Nullable List<Retraction> retractions) {
            this(member, account, retractions, null);
        }
    }

    /** The selected new orders of a client that may be in transit to {@code gateway}: its requests below {@code endRequestId}. */
    record Retraction(int gateway, long clientId, long endRequestId) {
        /** How many clients of a member have retractions at a time: four times its connections to one replica. */
        public static final int MAX_CLIENT_COUNT = 256;
    }

    record ListAwaitedGateways(String member, @Nullable String account) implements CancelRequest {}

    @Override
    default boolean isServedBy(Role role) {
        return role == Role.ENGINE;
    }

    @Override
    default List<Integer> readResult(GroupView view) {
        return ((GroupView.EngineView) view).listAwaitedGateways(member(), account());
    }
}
