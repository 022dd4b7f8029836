package io.tidemark.gateway.lifecycle;

import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;

/**
 * Removes the positions in expired contracts at the end of the day. The last fills and cancels can still be in the engine's channel,
 * so an account with a live order in such a contract keeps its positions until all of those orders have ended. The
 * close reserve does not wait, because the confirmed positions exclude expired contracts.
 */
public final class PositionExpiries {
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final Positions positions;
    private final OrderTable orders;
    private final CloseReserves reserves;
    private final EventWriter events;

    /** The keys of the orders in expired contracts. Those that have ended are removed from the end. */
    private final LongArrayList awaitedKeys = new LongArrayList();

    public PositionExpiries(
            ExchangeSettings settings,
            AccountStates accounts,
            Positions positions,
            OrderTable orders,
            CloseReserves reserves,
            EventWriter events) {
        this.settings = settings;
        this.accounts = accounts;
        this.positions = positions;
        this.orders = orders;
        this.reserves = reserves;
        this.events = events;
    }

    public void removePositions() {
        ReferenceData referenceData = settings.getReferenceData();
        var awaitedAccounts = new BitSet();
        awaitedKeys.clear();
        for (Order order : orders.listOrders()) {
            if (referenceData.isExpired(order.contract)) {
                awaitedKeys.addLong(order.key);
                awaitedAccounts.set(order.account);
            }
        }
        for (AccountState account : accounts.getAccounts()) {
            if (!awaitedAccounts.get(account.index) && !account.isAbsent) {
                positions
                        .getHeldLots()
                        .visitExpiredSides(
                                referenceData,
                                account.index,
                                (contract, isLong, lots) -> removeLots(account, contract, isLong, lots));
                reserves.getExits().removeExpiredLots(account, referenceData);
            }
        }
    }

    /** Removes the positions in the {@code contracts} that had expired when the account left. Its next gateway reports later expiries. */
    public void removeDepartedPositions(AccountState account, BitSet contracts) {
        positions
                .getHeldLots()
                .visitExpiredSides(settings.getReferenceData(), account.index, (contract, isLong, lots) -> {
                    if (contracts.get(contract)) {
                        removeLots(account, contract, isLong, lots);
                    }
                });
    }

    public void endEntry() {
        while (!awaitedKeys.isEmpty() && !isLive(awaitedKeys.getLong(awaitedKeys.size() - 1))) {
            awaitedKeys.removeAt(awaitedKeys.size() - 1);
            if (awaitedKeys.isEmpty()) {
                removePositions();
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, awaitedKeys, output::writeLong);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> awaitedKeys.addLong(input.readLong()));
    }

    private boolean isLive(long key) {
        return orders.getBySlot(OrderTable.toSlot(key)).key == key;
    }

    private void removeLots(AccountState account, int contract, boolean isLong, long lots) {
        positions.removeLots(account, contract, isLong, lots);
        events.emitExpiredPosition(
                account,
                contract,
                isLong,
                lots,
                settings.getReferenceData().getContract(contract).settlementPrice());
    }
}
