package io.tidemark.server.session.client;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.UserRole;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who has logged on a connection: one user, or several members. Its role is fixed. Only the event loop may change it, and any thread may read it. */
public final class Identity implements AccountScope {
    /** The {@link #getUserId} of an operator or a read-only user. */
    public static final int NO_MEMBER = -1;

    private final BitSet members = new BitSet();
    private final Principal principal;
    private final boolean isApiSession;
    private volatile List<User> users;
    private volatile User primaryUser;

    /** The accounts that the user has had since its logon, or null if that was all of them. Replaced, and never modified. */
    private volatile @Nullable BitSet namedAccounts = new BitSet();

    /** {@code isApiSession} tells whether a node's HTTP API has opened the connection on the user's behalf. */
    public Identity(List<User> users, boolean isApiSession) {
        this.users = List.copyOf(users);
        this.isApiSession = isApiSession;
        primaryUser = users.get(0);
        principal = Principal.createFor(primaryUser);
        users.stream().filter(user -> user.member() != null).forEach(user -> members.set(user.getMemberIndex()));
        addNamedAccounts();
    }

    /** Replaces the only user by its state after a change. */
    public void setUser(User user) {
        if (!user.equals(primaryUser)) {
            primaryUser = user;
            users = List.of(user);
            addNamedAccounts();
        }
    }

    public List<User> getUsers() {
        return users;
    }

    /** Returns the user of the first token. The others have the same role. */
    public User getPrimaryUser() {
        return primaryUser;
    }

    /** Returns the party to which the connection's limits are charged. */
    public Principal getPrimaryPrincipal() {
        return principal;
    }

    /** Returns the owner of the connection's client ids: the id of its first user, or {@link #NO_MEMBER}. */
    public int getUserId() {
        return isMember() ? primaryUser.id() : NO_MEMBER;
    }

    public UserRole getRole() {
        return principal.role();
    }

    public boolean isApiSession() {
        return isApiSession;
    }

    /** Returns whether the users are members' and not the exchange's. */
    public boolean isMember() {
        return !members.isEmpty();
    }

    /** Returns whether both connections count toward the limit of one member. Its risk users are counted apart. */
    public boolean sharesMemberWith(Identity other) {
        return members.intersects(other.members)
                && (primaryUser.role() == AccessRole.RISK) == (other.primaryUser.role() == AccessRole.RISK);
    }

    @Override
    public boolean includesMember(int member) {
        return members.isEmpty() ? Permission.READ_ACCOUNTS.isGrantedTo(primaryUser) : members.get(member);
    }

    @Override
    public boolean includesAccount(int account) {
        return primaryUser.hasAccount(account);
    }

    /** Returns whether the directory lists an account of an included member. A client may still need a lost account's name for an event. */
    public boolean canNameAccount(int account) {
        BitSet accounts = namedAccounts;
        return accounts == null || accounts.get(account);
    }

    private void addNamedAccounts() {
        BitSet previous = namedAccounts;
        AccountSet accounts = primaryUser.accounts();
        if (previous == null || accounts == null) {
            namedAccounts = null;
        } else {
            var union = (BitSet) previous.clone();
            accounts.streamAccounts().forEach(union::set);
            namedAccounts = union;
        }
    }
}
