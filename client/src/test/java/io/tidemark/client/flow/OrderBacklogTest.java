package io.tidemark.client.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In simulated time. The gateway applies 10 requests a millisecond, and grants a window of 500. */
class OrderBacklogTest {
    private static final int CAPACITY_PER_MS = 10;
    private static final int WINDOW_SIZE = 500;
    private static final int TIMEOUT_MS = 10_000;
    private static final int ENGINE = 1;
    private static final int OTHER_ENGINE = 2;
    private static final int SHARD = 3;

    private long nextId;
    private long appliedId;
    private long lastOrderId;
    private long nowNs;
    private boolean isStalled;
    private List<Integer> closedGroups = List.of();
    private final GrantedWindow window = new GrantedWindow(() -> nextId, () -> appliedId);
    private final OrderBacklog backlog =
            new OrderBacklog(window, /* burstCount= */ 1_000, MILLISECONDS.toNanos(TIMEOUT_MS));
    private final List<Request> requests = new ArrayList<>();

    private final class Request extends WaitingRequest {
        long requestId = -1;
        long waitMs = -1;
        boolean hasRefusedOrder;

        Request(int member, int engineGroup, long orderId) {
            super(new Route(member, member, engineGroup, SHARD), orderId, nowNs);
            requests.add(this);
        }

        @Override
        protected void send() {
            requestId = nextId++;
            waitMs = NANOSECONDS.toMillis(nowNs - submitTimeNs);
        }

        @Override
        protected boolean refuse() {
            waitMs = NANOSECONDS.toMillis(nowNs - submitTimeNs);
            return true;
        }

        @Override
        protected void onOrderRefused() {
            hasRefusedOrder = true;
        }
    }

    @Test
    void floodKeepsTheGatewayBusyAndOneWindowAheadOfACancel() {
        runTraffic(10_000, 100);
        var cancel = new Request(0, ENGINE, 1);
        backlog.addCancel(cancel);

        assertThat(appliedId).isGreaterThan(9_990 * CAPACITY_PER_MS);
        assertThat(cancel.requestId - appliedId).isBetween(0L, (long) WINDOW_SIZE);
        assertThat(requests).allMatch(request -> request.waitMs <= 410);
        assertThat(requests.subList(100_000, requests.size())).allMatch(request -> request.waitMs <= 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 300, 3_000})
    void stallAtNinetyPercentOfTheCapacityRefusesNothing(int stallMs) {
        runTraffic(1_000, 9);
        isStalled = true;
        runTraffic(stallMs, 9);
        isStalled = false;
        runTraffic(10 * stallMs, 9);

        assertThat(requests).allMatch(request -> request.requestId >= 0);
    }

    /** Each case has a stall, and the time in which its backlog is sent. */
    @ParameterizedTest
    @CsvSource({"300, 290", "4000, 399"})
    void backlogIsSentAtTwiceItsRateOrWithinTheWaitLimit(int stallMs, int expectedMs) {
        window.setEndRequestId(0);
        for (int timeMs = 0; timeMs < stallMs; timeMs++) {
            backlog.addOrder(new Request(0, ENGINE, ++lastOrderId));
            nowNs += MILLISECONDS.toNanos(1);
            backlog.poll(nowNs, () -> true);
        }
        window.setEndRequestId(Long.MAX_VALUE);

        int elapsedMs = 0;
        for (; backlog.getRequestCount() > 0; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            backlog.addOrder(new Request(0, ENGINE, ++lastOrderId));
            backlog.poll(nowNs, () -> true);
        }

        assertThat(elapsedMs).isEqualTo(expectedMs);
    }

    @Test
    void singleBurstWaitsUpToTheTimeout() {
        runTraffic(1, 120_000);
        runTraffic(TIMEOUT_MS);

        assertThat(requests.subList(0, 100_000)).allMatch(request -> request.requestId >= 0);
        assertThat(requests.subList(102_000, 120_000))
                .allMatch(request -> request.isRefused && request.waitMs == TIMEOUT_MS);
    }

    @Test
    void memberWithinItsShareIsNotRefused() {
        runTraffic(5_000, 30, 7, 3);

        assertThat(listRequests(2)).noneMatch(request -> request.isRefused || request.waitMs > 1);
        for (int member = 0; member < 2; member++) {
            assertThat(listRequests(member))
                    .filteredOn(request -> request.requestId >= 0)
                    .hasSizeBetween(17_000, 19_000);
        }
    }

    @Test
    void burstIsOnlyDelayedAgainAfterAnOverload() {
        runTraffic(1_000, 100);
        runTraffic(500, 1);
        requests.clear();

        runTraffic(1, 5_000);
        runTraffic(500);

        assertThat(requests).allMatch(request -> request.requestId >= 0);
    }

    /** B374. */
    @Test
    void closedEngineRefusesOnlyItsOwnOrders() {
        closedGroups = List.of(OTHER_ENGINE);
        runTraffic(1);
        for (int timeMs = 0; timeMs < 2_000; timeMs++) {
            backlog.addOrder(new Request(0, OTHER_ENGINE, ++lastOrderId));
            backlog.addReplace(new Request(0, GrantedWindow.UNKNOWN_GROUP, 0));
            runTraffic(1, 1);
        }
        runTraffic(50);

        assertThat(requests)
                .allMatch(request ->
                        request.route.engineGroup() == OTHER_ENGINE ? request.isRefused : request.requestId >= 0);
    }

    @Test
    void replaceAndCancelOfARefusedOrderAreNotSent() {
        runTraffic(1_000, 100);
        closedGroups = List.of(SHARD);
        runTraffic(1, 1);
        var replace = new Request(0, ENGINE, lastOrderId);
        var cancel = new Request(0, ENGINE, lastOrderId);
        backlog.addReplace(replace);
        backlog.addCancel(cancel);

        runTraffic(500, 1);

        assertThat(List.of(replace, cancel)).allMatch(request -> request.hasRefusedOrder);
        assertThat(backlog.getRequestCount()).isZero();
    }

    private List<Request> listRequests(int member) {
        return requests.stream()
                .filter(request -> request.route.member() == member)
                .toList();
    }

    private void runTraffic(int durationMs, int... ordersPerMsByMember) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (int index = 0; index < ordersPerMsByMember.length; index++) {
                int member = index;
                IntStream.range(0, ordersPerMsByMember[member])
                        .forEach(count -> backlog.addOrder(new Request(member, ENGINE, ++lastOrderId)));
            }
            appliedId = isStalled ? appliedId : Math.min(nextId, appliedId + CAPACITY_PER_MS);
            window.setEndRequestId(appliedId + WINDOW_SIZE);
            closedGroups.forEach(window::closeGroup);
            backlog.poll(nowNs, () -> true);
            nowNs += MILLISECONDS.toNanos(1);
        }
    }
}
