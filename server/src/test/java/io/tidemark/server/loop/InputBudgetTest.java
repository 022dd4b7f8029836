package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.UserRole;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class InputBudgetTest {
    private static final long MAX_BYTES = 100 << 20;
    private static final int SMALL_BYTES = 64 << 10;
    private static final Principal MEMBER = new Principal("M", UserRole.MEMBER);
    private static final Principal OPERATOR = new Principal("admin", UserRole.OPERATOR);

    private final List<Connection> evictedConnections = new ArrayList<>();
    private InputBudget budget = new InputBudget(MAX_BYTES, 100_000);

    private final class Connection {
        final InputBudget.Reservation reservation =
                budget.createReservation("address", () -> evictedConnections.add(this));

        boolean tryOpen(Principal user, long byteCount) {
            boolean isOpen = reservation.tryResize(SMALL_BYTES)
                    && reservation.tryAssignUser(user)
                    && reservation.tryResize(byteCount);
            if (!isOpen) {
                reservation.close();
            }
            return isOpen;
        }
    }

    @Test
    void connectionsWithoutATokenDisplaceOnlyTheOldestOfTheirKind() {
        assertThat(new Connection().tryOpen(MEMBER, 30 << 20)).isTrue();
        List<Connection> connections = new ArrayList<>();
        while (evictedConnections.isEmpty()) {
            connections.add(new Connection());
            assertThat(connections.get(connections.size() - 1).reservation.tryResize(SMALL_BYTES + connections.size()))
                    .isTrue();
        }

        assertThat(evictedConnections).first().isSameAs(connections.get(0));
        assertThat(connections).containsAll(evictedConnections);
    }

    @Test
    void userWhoseConnectionsNeverCloseLeavesRoomForAnother() {
        var earlierConnection = new Connection();
        assertThat(earlierConnection.tryOpen(OPERATOR, 1 << 20)).isTrue();
        while (new Connection().tryOpen(MEMBER, SMALL_BYTES)) {}

        assertThat(new Connection().tryOpen(OPERATOR, 1 << 20)).isTrue();
        assertThat(evictedConnections).isNotEmpty().doesNotContain(earlierConnection);
    }

    @Test
    void shortRequestDisplacesALongOneOfItsOwnUser() {
        var upload = new Connection();
        assertThat(upload.tryOpen(OPERATOR, 74 << 20)).isTrue();

        while (evictedConnections.isEmpty()) {
            assertThat(new Connection().tryOpen(OPERATOR, SMALL_BYTES)).isTrue();
        }
        assertThat(evictedConnections).containsExactly(upload);
    }

    @Test
    void logonOfAMemberDisplacesNoOrdinaryConnection() {
        int connectionCount = 0;
        while (new Connection().tryOpen(new Principal("M" + connectionCount / 3, UserRole.MEMBER), SMALL_BYTES)) {
            connectionCount++;
        }

        assertThat(evictedConnections).isEmpty();
        assertThat(new Connection().tryOpen(OPERATOR, SMALL_BYTES)).isTrue();
    }

    @Test
    void idleSessionsAreEvictedForTheLargestHolder() {
        for (int index = 0; index < 18; index++) {
            var session = new Connection();
            assertThat(session.tryOpen(new Principal("M" + index, UserRole.MEMBER), 4 << 20))
                    .isTrue();
            session.reservation.setIdle(true);
        }
        assertThat(new Connection().tryOpen(MEMBER, 1 << 20)).isTrue();

        assertThat(new Connection().tryOpen(MEMBER, 4 << 20)).isTrue();
    }

    @Test
    void requestBeyondTheWholeBudgetDisplacesNobody() {
        assertThat(new Connection().tryOpen(MEMBER, SMALL_BYTES)).isTrue();

        assertThat(new Connection().tryOpen(OPERATOR, MAX_BYTES)).isFalse();
        assertThat(evictedConnections).isEmpty();
    }

    @Test
    void connectionCountStaysWithinItsLimit() {
        budget = new InputBudget(MAX_BYTES, 100);
        int openCount = 0;
        while (new Connection().tryOpen(new Principal("M" + openCount % 7, UserRole.MEMBER), SMALL_BYTES)) {
            openCount++;
        }
        assertThat(openCount).isBetween(50, 100);
    }

    @Test
    void randomConnectionsStayWithinTheBudgetAndReturnAllBytes() {
        var random = new SplittableRandom(1);
        List<Connection> connections = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            connections.add(new Connection());
            Connection connection = connections.get(random.nextInt(connections.size()));
            boolean staysOpen = switch (random.nextInt(4)) {
                case 0 -> false;
                case 1 -> connection.reservation.tryAssignUser(random.nextBoolean() ? MEMBER : OPERATOR);
                default -> connection.reservation.tryResize(1L << random.nextInt(10, 25));
            };
            if (!staysOpen) {
                connection.reservation.close();
                connections.remove(connection);
            }
            assertThat(budget.getReservedBytes()).isBetween(0L, MAX_BYTES);
        }
        connections.forEach(connection -> connection.reservation.close());

        assertThat(evictedConnections).isNotEmpty().doesNotHaveDuplicates();
        assertThat(budget.getReservedBytes()).isZero();
    }
}
