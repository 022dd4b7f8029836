package io.tidemark.gateway.state;

import static io.tidemark.gateway.state.OrderTable.NO_SLOT;

import java.util.Arrays;

/**
 * Links the slots of each account's orders by unsigned order id. Positive ids rise and the negative ones of FIX orders fall, so
 * a new order always belongs between the two kinds. An update only writes to the neighbours, and so waits for no cache miss.
 */
final class AccountOrders {
    /** The previous and the next slot of each slot. Those of {@code NO_SLOT} are written, but mean nothing. */
    private int[] links = {};

    void setCapacity(int slotCount) {
        links = Arrays.copyOf(links, 2 * slotCount);
    }

    int getNextSlot(int slot) {
        return links[2 * slot + 1];
    }

    void addSlot(AccountState account, int slot, long orderId) {
        linkSlots(account, account.lastPositiveSlot, slot);
        linkSlots(account, slot, account.firstNegativeSlot);
        if (orderId < 0) {
            account.firstNegativeSlot = slot;
        } else {
            account.lastPositiveSlot = slot;
        }
        account.orderCount++;
    }

    void removeSlot(AccountState account, int slot) {
        int previous = links[2 * slot];
        int next = getNextSlot(slot);
        linkSlots(account, previous, next);
        account.lastPositiveSlot = account.lastPositiveSlot == slot ? previous : account.lastPositiveSlot;
        account.firstNegativeSlot = account.firstNegativeSlot == slot ? next : account.firstNegativeSlot;
        account.orderCount--;
    }

    private void linkSlots(AccountState account, int previous, int next) {
        links[2 * previous + 1] = next;
        links[2 * next] = previous;
        account.firstSlot = previous == NO_SLOT ? next : account.firstSlot;
    }
}
