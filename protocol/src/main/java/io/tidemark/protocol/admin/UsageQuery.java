package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A query of warnings or of the use of limits. A shard has the rows of its members and account groups, and a gateway those of its accounts. */
public sealed interface UsageQuery<R> extends AdminRequest<R> {
    /** Is null for all members. */
    @Nullable
    String member();

    /** {@code accounts} is null unless the sender is limited to them, and then sees no row of a member or a group. */
    R readWithin(GroupView view, @Nullable IntPredicate accounts);

    @Override
    default R readResult(GroupView view) {
        return readWithin(view, /* accounts= */ null);
    }

    @Override
    default boolean isServedBy(Role role) {
        return role != Role.ENGINE;
    }

    /** Lists the current warnings, or with {@code history} the latest changes of each limit's level. */
    record ListWarnings(@Nullable String member, boolean history, Page.Cursor start)
            implements UsageQuery<Page<LimitUse>> {
        @Override
        public Page<LimitUse> readWithin(GroupView view, @Nullable IntPredicate accounts) {
            return ((UsageView) view).getUsage().listWarnings(this, accounts);
        }
    }

    /**
     * Lists the funds and the limits that are in use.
     *
     * @param account selects the limits that bind this account
     * @param product selects the position limits of this product, also unused ones
     */
    record ListUsage(
            String member,
            @Nullable String account,
            @Nullable String product,
            Page.Cursor start) implements UsageQuery<Page<LimitUse>> {
        @Override
        public Page<LimitUse> readWithin(GroupView view, @Nullable IntPredicate accounts) {
            return ((UsageView) view).getUsage().listUsage(this, accounts);
        }
    }

    /** Evaluates a new order at the account's gateway, without the member's and the group's limits. A null {@code price} is a market order. */
    record PreviewOrder(
            String member,
            String account,
            String contract,
            Side side,
            Effect effect,
            long quantity,

            @JsonInclude(JsonInclude.Include.NON_NULL) @FixedPoint.Price @Nullable
            Long price)
            implements UsageQuery<OrderPreview> {
        @Override
        public boolean isServedBy(Role role) {
            return role == Role.GATEWAY;
        }

        @Override
        public OrderPreview readWithin(GroupView view, @Nullable IntPredicate accounts) {
            return ((GroupView.GatewayView) view).previewOrder(this, accounts);
        }
    }

    /** A gateway or a shard. */
    interface UsageView {
        UsageReader getUsage();
    }

    /** Each method answers the query of the same name. */
    interface UsageReader {
        Page<LimitUse> listWarnings(ListWarnings query, @Nullable IntPredicate accounts);

        Page<LimitUse> listUsage(ListUsage query, @Nullable IntPredicate accounts);
    }
}
