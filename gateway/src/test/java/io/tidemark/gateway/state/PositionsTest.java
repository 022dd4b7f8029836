package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PositionsTest {
    private static final int CONTRACT_COUNT = 500;
    private static final int STEP_COUNT = 20_000;

    private final Exchange exchange =
            new Exchange(GatewayFixture.createExchange().referenceData());
    private final AccountStates accounts = createAccounts();
    private final Positions positions = new Positions(exchange, accounts);

    @Test
    void matchesPositionStoresWhileRowsAreReusedAndTheTableGrows() throws IOException {
        var held = new PositionStore();
        var opening = new PositionStore();
        var closing = new PositionStore();
        List<Order> liveOrders = new ArrayList<>();
        var random = new SplittableRandom(1);
        for (int step = 0; step < STEP_COUNT; step++) {
            if (liveOrders.isEmpty() || random.nextInt(5) < 3) {
                int account = random.nextInt(GatewayFixture.REMOTE_ACCOUNT);
                int contract = random.nextInt(1 + step * CONTRACT_COUNT / STEP_COUNT);
                boolean isLong = random.nextBoolean();
                int lots = random.nextInt(1, 9);
                long unreservedLots =
                        held.getLots(account, contract, isLong) - closing.getLots(account, contract, isLong);
                assertThat(positions.getUnreservedLots(account, contract, isLong))
                        .isEqualTo(unreservedLots);
                boolean isOpening = lots > unreservedLots;
                liveOrders.add(addOrder(account, contract, isLong, isOpening, lots));
                (isOpening ? opening : closing).addLots(account, contract, isLong, lots);
            } else {
                Order order = liveOrders.remove(random.nextInt(liveOrders.size()));
                int filledLots = random.nextInt(order.heldLots + 1);
                endOrder(order, filledLots);
                held.addLots(
                        order.account, order.contract, order.isLongSide(), order.isOpening ? filledLots : -filledLots);
                (order.isOpening ? opening : closing)
                        .addLots(order.account, order.contract, order.isLongSide(), -order.heldLots);
            }
        }

        var restoredAccounts = createAccounts();
        var restored = new Positions(exchange, restoredAccounts);
        byte[] snapshot = writeSnapshot(positions);
        restored.readSnapshot(
                new DataInputStream(new ByteArrayInputStream(snapshot)), new OrderTable(restoredAccounts));
        assertThat(writeSnapshot(restored)).isEqualTo(snapshot);
        for (AccountState account : accounts.getAccounts()) {
            int index = account.index;
            assertThat(positions.getHeldLots().hasEqualLots(held, index)).isTrue();
            assertThat(restored.getHeldLots().hasEqualLots(held, index)).isTrue();
            assertThat(listOrderedLots(account, /* isOpening= */ true).hasEqualLots(opening, index))
                    .isTrue();
            assertThat(listOrderedLots(account, /* isOpening= */ false).hasEqualLots(closing, index))
                    .isTrue();
            assertThat(account.orderedEntryCount)
                    .isEqualTo(opening.getEntryCount(index) + closing.getEntryCount(index));
        }
    }

    @Test
    void refusesToReserveMoreThanIsHeld() {
        endOrder(
                addOrder(GatewayFixture.ACCOUNT, 0, /* isLong= */ false, /* isOpening= */ true, 5),
                /* filledLots= */ 5);

        assertThatThrownBy(() -> addOrder(GatewayFixture.ACCOUNT, 0, /* isLong= */ false, /* isOpening= */ false, 6))
                .hasMessageContaining("at most its held lots");
    }

    private AccountStates createAccounts() {
        return new AccountStates(
                0, GatewayFixture.LAYOUT, new ExchangeSettings(exchange.referenceData()), /* holder= */ null);
    }

    private Order addOrder(int account, int contract, boolean isLong, boolean isOpening, int lots) {
        var order = new Order();
        order.account = account;
        order.contract = contract;
        order.isOpening = isOpening;
        order.isBuy = isLong == isOpening;
        order.heldLots = lots;
        positions.addOrder(order, accounts.getAccount(account));
        addLots(order, lots);
        return order;
    }

    private void endOrder(Order order, int filledLots) {
        positions.applyFill(order, accounts.getAccount(order.account), filledLots);
        addLots(order, order.isOpening ? -order.heldLots : filledLots - order.heldLots);
        positions.removeOrder(order, accounts.getAccount(order.account));
    }

    private void addLots(Order order, int lots) {
        if (order.isOpening) {
            positions.addOpeningLots(order, accounts.getAccount(order.account), lots);
        } else {
            positions.addClosingLots(order, accounts.getAccount(order.account), lots);
        }
    }

    private PositionStore listOrderedLots(AccountState account, boolean isOpening) {
        var store = new PositionStore();
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            store.setLots(
                    account.index,
                    lots.getContract(row),
                    lots.getLots(row, isOpening, /* isLong= */ true),
                    lots.getLots(row, isOpening, /* isLong= */ false));
        }
        return store;
    }

    private static byte[] writeSnapshot(Positions source) throws IOException {
        var bytes = new ByteArrayOutputStream();
        source.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
