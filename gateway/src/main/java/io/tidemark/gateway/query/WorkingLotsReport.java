package io.tidemark.gateway.query;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.WorkingLots;
import java.util.Map;
import java.util.TreeMap;

/** Sums the lots of the live opening orders by position limit. It changes no state. */
record WorkingLotsReport(OrderTable orders, AccountStates accounts, Contracts contracts) {
    /** Bounds the time for which a page occupies the event loop. */
    static final int SCANNED_SLOTS_PER_PAGE = 2_048;

    Page<WorkingLots> readPage(Page.Cursor start) {
        int firstSlot = Math.max(1, start.index());
        long endSlot = Math.min((long) firstSlot + SCANNED_SLOTS_PER_PAGE, orders.getUsedSlotCount() + 1L);
        Map<Long, Long> lotsByResource = new TreeMap<>();
        for (int slot = firstSlot; slot < endSlot; slot++) {
            Order order = orders.getBySlot(slot);
            boolean isLive = order.key != 0;
            if (isLive && order.isOpening) {
                addOrder(order, lotsByResource);
            }
        }
        return new Page<>(
                lotsByResource.entrySet().stream()
                        .map(entry -> new WorkingLots(entry.getKey(), entry.getValue()))
                        .toList(),
                endSlot > orders.getUsedSlotCount() ? null : new Page.Cursor((int) endSlot, 0));
    }

    private void addOrder(Order order, Map<Long, Long> lotsByResource) {
        AccountState account = accounts.getAccount(order.account);
        int product = contracts.getProduct(order.contract);
        long lots = (long) order.heldLots * contracts.getWeight(order.contract);
        lotsByResource.merge(
                ResourceIds.getMemberLimit(account.member.index, product, order.isLongSide()), lots, Long::sum);
        if (account.hasGroup()) {
            lotsByResource.merge(
                    ResourceIds.getGroupLimit(account.group, product, order.isLongSide()), lots, Long::sum);
        }
    }
}
