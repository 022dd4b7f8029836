package io.tidemark.protocol.user;

/** The accounts that a connection may see now. Any thread may call. No method allocates. */
public interface AccountScope {
    boolean includesMember(int member);

    /** {@code account} belongs to a member that {@link #includesMember} has accepted. */
    boolean includesAccount(int account);
}
