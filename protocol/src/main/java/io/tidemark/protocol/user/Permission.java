package io.tidemark.protocol.user;

import static io.tidemark.protocol.user.AccessRole.MEMBER;
import static io.tidemark.protocol.user.AccessRole.OPERATOR;
import static io.tidemark.protocol.user.AccessRole.READ_ONLY;
import static io.tidemark.protocol.user.AccessRole.RISK;
import static io.tidemark.protocol.user.AccessRole.TRADER;
import static io.tidemark.protocol.user.AccessRole.VIEWER;

import io.tidemark.protocol.Codes;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a route, a frame or a request needs, with the roles that have it. A member's user has it for its own member alone. */
public enum Permission {
    /** Contracts, addresses and the user's own record. */
    READ_MARKET(AccessRole.values()),
    /** Orders, positions, fills and events, of the user's accounts. */
    READ_ACCOUNTS(OPERATOR, READ_ONLY, MEMBER, TRADER, RISK, VIEWER),
    /** Funds, transfers and statements. They cover all accounts, so a user with a list of accounts lacks this permission. */
    READ_FUNDS(OPERATOR, READ_ONLY, MEMBER, TRADER, RISK, VIEWER),
    /** Users, account limits, kill switches and the history of commands. */
    READ_CONTROLS(OPERATOR, READ_ONLY, RISK),
    /** What concerns several members, or the nodes. */
    READ_EXCHANGE(OPERATOR, READ_ONLY),
    /** Requests to a gateway, for the user's accounts. */
    TRADE(MEMBER, TRADER),
    /** Cancel-all, for the user's accounts. */
    CANCEL_ALL(OPERATOR, MEMBER, TRADER, RISK),
    /** The commands that concern one member's users and controls. */
    MANAGE_MEMBER(OPERATOR, RISK),
    /** The batches of an outside price feed. */
    SEND_FEED(OPERATOR, AccessRole.PRICE_FEED),
    /** All other commands, transfers, marks and handovers. */
    OPERATE(OPERATOR);

    // An EnumSet is a bit mask, and this one is never modified.
    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<AccessRole> roles;

    Permission(AccessRole... roles) {
        this.roles = EnumSet.copyOf(List.of(roles));
    }

    /** Does not allocate. */
    public boolean isGrantedTo(User user) {
        return roles.contains(user.role()) && (this != READ_FUNDS || user.accounts() == null);
    }

    /** {@code member} is null for all members, or for the exchange's own users. */
    public boolean isGrantedTo(User user, @Nullable String member) {
        return isGrantedTo(user) && (user.member() == null || user.member().equals(member));
    }

    /** Returns why {@code user} lacks this permission for some member. */
    public String describeDenial(User user) {
        if (isGrantedTo(user)) {
            return "it is limited to its own member";
        }
        return roles.contains(user.role())
                ? "it is limited to some of the member's accounts"
                : roles.stream().map(Codes::getCode).collect(Collectors.joining(" or ", "that requires the role ", ""));
    }
}
