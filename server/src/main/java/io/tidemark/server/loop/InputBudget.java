package io.tidemark.server.loop;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.UserRole;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the heap and the file descriptors that the connections of all listeners of a process hold: binary, FIX and HTTP.
 * Connections without a valid token have a pool of their own, so they displace no user. In a full pool, the user or address
 * that holds the most bytes loses a connection: a user its largest, and an address its oldest. Thread-safe.
 */
public final class InputBudget {
    public static final String EXHAUSTION_MESSAGE =
            "the node's memory for connections is exhausted; send shorter requests or use fewer connections, or raise its -Xmx";

    /** The heap that one byte of a request takes while the request is buffered, parsed and encoded again. */
    public static final int BYTES_PER_REQUEST_BYTE = 4;

    /** The record buffers of a TLS connection, and the longest handshake message. */
    public static final int TLS_BYTES = 96 << 10;

    /** What a FIX connection with TLS holds before its logon, which is more than a binary one. */
    private static final int HANDSHAKE_BYTES = 192 << 10;

    private static final int UNAUTHENTICATED_DIVISOR = 7;

    /** An evicted connection is closed by its own thread, so this part of a pool is kept for those that are still open. */
    private static final int CLOSING_DIVISOR = 8;

    /** A member's logon displaces only a user that holds over this part of the pool, so that it drops no ordinary trading connection. */
    private static final int LARGE_HOLDING_DIVISOR = 32;

    /** Up to this size a connection displaces another of its own user, so that a short request always finds room. */
    private static final int SMALL_CONNECTION_BYTES = 256 << 10;

    private final Pool unauthenticated;
    private final Pool authenticated;

    /** Each connection is charged at least this much, which bounds their number. */
    private final long minConnectionBytes;

    /** The handshakes with a permit take at most half of the pool and of a listener's limit, so they do not evict each other. */
    private final long maxHandshakePermitCount;

    private long handshakePermitCount;

    public InputBudget(long maxBytes, long maxConnectionCount) {
        unauthenticated = new Pool(maxBytes / UNAUTHENTICATED_DIVISOR, /* evictsOldest= */ true);
        authenticated = new Pool(maxBytes - unauthenticated.maxBytes, /* evictsOldest= */ false);
        minConnectionBytes = Math.max(1, maxBytes / maxConnectionCount);
        long connectionCount = unauthenticated.maxBytes / Math.max(minConnectionBytes, HANDSHAKE_BYTES);
        maxHandshakePermitCount = Math.min(connectionCount, UnauthenticatedConnections.MAX_CONNECTION_COUNT) / 2;
    }

    /** Returns whether a connection may start its handshake. */
    public synchronized boolean tryAcquireHandshakePermit(boolean ignoresLimit) {
        boolean isPermitted = ignoresLimit || handshakePermitCount < maxHandshakePermitCount;
        handshakePermitCount += isPermitted ? 1 : 0;
        return isPermitted;
    }

    public synchronized void releaseHandshakePermits(int count) {
        handshakePermitCount -= count;
    }

    /**
     * Returns an empty reservation for a new connection from {@code remoteAddress}.
     *
     * @param evictionHandler starts to close the connection. It runs on any thread, and must not block
     */
    public Reservation createReservation(Object remoteAddress, Runnable evictionHandler) {
        return new Reservation(remoteAddress, evictionHandler);
    }

    /** Returns the bytes to reserve for {@code connectionCount} connections that hold {@code connectionBytes} each. */
    public long computeCharge(int connectionCount, long connectionBytes) {
        return connectionCount * Math.max(connectionBytes, minConnectionBytes);
    }

    public synchronized long getReservedBytes() {
        return unauthenticated.reservedBytes + authenticated.reservedBytes;
    }

    /** The bytes of one connection. Only the thread that serves it may call, and closes it if a method returns false. */
    public final class Reservation implements AutoCloseable {
        private final Runnable evictionHandler;
        private Pool pool = unauthenticated;
        private Object owner;
        private long byteCount;
        private boolean isEvicted;

        private Reservation(Object remoteAddress, Runnable evictionHandler) {
            this.evictionHandler = evictionHandler;
            owner = remoteAddress;
        }

        /** Sets the bytes that the connection holds. Takes no lock and does not allocate if they are unchanged. */
        public boolean tryResize(long requestedBytes) {
            long newByteCount = Math.max(requestedBytes, minConnectionBytes);
            return newByteCount == byteCount || tryUpdate(pool, owner, newByteCount);
        }

        /** Charges the connection to {@code user} from now on. */
        public boolean tryAssignUser(Principal user) {
            return user.equals(owner) || tryUpdate(authenticated, user, byteCount);
        }

        /** An idle reservation is a cache, and is evicted before any other. */
        public void setIdle(boolean isIdle) {
            synchronized (InputBudget.this) {
                if (isIdle && !isEvicted && byteCount > 0) {
                    pool.idleReservations.add(this);
                } else {
                    pool.idleReservations.remove(this);
                }
            }
        }

        /** Releases the bytes. The eviction handler does not run afterwards. */
        @Override
        public void close() {
            synchronized (InputBudget.this) {
                pool.removeReservation(this);
                byteCount = 0;
                isEvicted = true;
            }
        }

        private boolean tryUpdate(Pool newPool, Object newOwner, long newByteCount) {
            synchronized (InputBudget.this) {
                long growth = newByteCount - (newPool == pool ? byteCount : 0);
                if (growth > 0 && (isEvicted || !newPool.tryMakeRoom(this, newOwner, newByteCount, growth))) {
                    return false;
                }
                pool.removeReservation(this);
                pool = newPool;
                owner = newOwner;
                byteCount = newByteCount;
                pool.addReservation(this);
                return true;
            }
        }
    }

    /** The connections of one user or address that are not evicted, least recently updated first. */
    private static final class Holding {
        final Set<Reservation> reservations = new LinkedHashSet<>();
        long byteCount;
    }

    private static final class Pool {
        final long maxBytes;
        final long closingAllowanceBytes;
        final boolean evictsOldest;
        final Map<Object, Holding> holdingsByOwner = new LinkedHashMap<>();
        final Set<Reservation> idleReservations = new LinkedHashSet<>();
        long reservedBytes;
        long evictedBytes;

        Pool(long maxBytes, boolean evictsOldest) {
            this.evictsOldest = evictsOldest;
            this.maxBytes = maxBytes;
            closingAllowanceBytes = maxBytes / CLOSING_DIVISOR;
        }

        /** Evicts other connections until {@code requester} can grow by {@code growth} to {@code newByteCount}. */
        boolean tryMakeRoom(Reservation requester, Object owner, long newByteCount, long growth) {
            long capacityBytes = maxBytes - closingAllowanceBytes;
            if (newByteCount > capacityBytes) {
                return false;
            }
            while (reservedBytes - evictedBytes + growth > capacityBytes) {
                if (!idleReservations.isEmpty()) {
                    evictReservation(idleReservations.iterator().next());
                    continue;
                }
                Holding own = holdingsByOwner.getOrDefault(owner, new Holding());
                Holding largest = Collections.max(
                        holdingsByOwner.values(), Comparator.comparingLong(holding -> holding.byteCount));
                boolean isLargest = own.byteCount + growth > largest.byteCount;
                if (!owner.equals(requester.owner)
                        && owner instanceof Principal user
                        && user.role() == UserRole.MEMBER
                        && largest.byteCount <= maxBytes / LARGE_HOLDING_DIVISOR) {
                    return false;
                }
                Reservation victim = (isLargest ? own : largest)
                        .reservations.stream()
                                .filter(reservation -> reservation != requester)
                                .max(Comparator.comparingLong(reservation -> evictsOldest ? 0 : reservation.byteCount))
                                .orElse(null);
                if (victim == null || (isLargest && !canDisplaceOwn(victim, newByteCount))) {
                    return false;
                }
                evictReservation(victim);
            }
            return reservedBytes + growth <= maxBytes;
        }

        private void evictReservation(Reservation victim) {
            removeReservation(victim);
            victim.isEvicted = true;
            addReservation(victim);
            victim.evictionHandler.run();
        }

        /** The largest owner leaves half of the allowance to the others, however slowly its connections close. */
        private boolean canDisplaceOwn(Reservation victim, long newByteCount) {
            return newByteCount <= Math.max(victim.byteCount, SMALL_CONNECTION_BYTES)
                    && (evictsOldest || evictedBytes <= closingAllowanceBytes / 2);
        }

        void addReservation(Reservation reservation) {
            reservedBytes += reservation.byteCount;
            if (reservation.isEvicted) {
                evictedBytes += reservation.byteCount;
            } else {
                Holding holding = holdingsByOwner.computeIfAbsent(reservation.owner, unused -> new Holding());
                holding.reservations.add(reservation);
                holding.byteCount += reservation.byteCount;
            }
        }

        void removeReservation(Reservation reservation) {
            reservedBytes -= reservation.byteCount;
            idleReservations.remove(reservation);
            Holding holding = holdingsByOwner.get(reservation.owner);
            if (reservation.isEvicted) {
                evictedBytes -= reservation.byteCount;
            } else if (holding != null && holding.reservations.remove(reservation)) {
                holding.byteCount -= reservation.byteCount;
                if (holding.reservations.isEmpty()) {
                    holdingsByOwner.remove(reservation.owner);
                }
            }
        }
    }
}
