package io.tidemark.audit.log.state;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.EpochFencedDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.protocol.wire.ReserveGrantDecoder;
import io.tidemark.reference.ReferenceData;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;

/** What a gateway or an engine holds in its current epoch according to its messages, and how much of it is in use. */
public final class HolderBalances {
    private final int group;
    private final OpeningAllocation opening;
    private final Supplier<ReferenceData> referenceData;
    private final Long2ObjectHashMap<Balance> balances = new Long2ObjectHashMap<>();
    private final AllocationDecoder allocation = new AllocationDecoder();
    private final CreditReturnDecoder creditReturn = new CreditReturnDecoder();
    private final PositionConfirmationDecoder confirmation = new PositionConfirmationDecoder();
    private int epoch;

    private static final class Balance {
        long held;
        long used;
    }

    public HolderBalances(int group, OpeningAllocation opening, Supplier<ReferenceData> referenceData) {
        this.group = group;
        this.opening = opening;
        this.referenceData = referenceData;
    }

    public int getEpoch() {
        return epoch;
    }

    public long getHeld(long resource) {
        Balance balance = balances.get(resource);
        if (balance != null) {
            return balance.held;
        }
        return epoch == 0 ? opening.getSlice(resource, group) : 0;
    }

    /** Starts again from the idle amounts and the unsent returns of {@code holder}. */
    public void restoreFrom(Holder holder) {
        epoch = holder.getEpoch();
        balances.clear();
        holder.getSlices()
                .forEach(slice -> getBalance(slice.getResource()).held = slice.getIdle() + slice.getReturning());
    }

    public void observeReceived(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == AllocationDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(allocation, buffer, offset);
            addAmounts(allocation.resource(), allocation.epoch(), allocation.amount(), 0);
        } else if (templateId == ReserveGrantDecoder.TEMPLATE_ID) {
            ReserveGrantDecoder grant = Messages.wrapDecoder(new ReserveGrantDecoder(), buffer, offset);
            addAmounts(grant.resource(), grant.epoch(), grant.amount(), 0);
        } else if (templateId == EpochFencedDecoder.TEMPLATE_ID) {
            int fencedEpoch = Messages.wrapDecoder(new EpochFencedDecoder(), buffer, offset)
                    .epoch();
            if (fencedEpoch >= epoch) {
                epoch = fencedEpoch + 1;
                balances.clear();
            }
        }
    }

    public void observeSent(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == CreditReturnDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(creditReturn, buffer, offset);
            addAmounts(creditReturn.resource(), epoch, -creditReturn.amount(), 0);
        } else if (Messages.getTemplateId(buffer, offset) == PositionConfirmationDecoder.TEMPLATE_ID
                && Messages.wrapDecoder(confirmation, buffer, offset).complete() == Flag.TRUE) {
            long funds = ResourceIds.getFunds(referenceData.get().getAccountMember(confirmation.account()));
            addAmounts(funds, confirmation.epoch(), -confirmation.spentReserve(), 0);
        }
    }

    /** Changes a balance and checks that it covers its use. Credit of an older epoch no longer counts. */
    public void addAmounts(long resource, int creditEpoch, long addedHeld, long addedUsed) {
        if (creditEpoch != epoch) {
            return;
        }
        Balance balance = getBalance(resource);
        balance.held += addedHeld;
        balance.used += addedUsed;
        if (balance.used > balance.held) {
            throw Descriptions.createViolation(
                    referenceData.get(),
                    resource,
                    "live orders use %s, but only %s of what was lent is left",
                    balance.used,
                    balance.held);
        }
    }

    /** Checks that credit has neither appeared nor vanished.  */
    public void checkConservation(Holder holder, Long2LongCounterMap frozenByResource) {
        Long2LongCounterMap unsentReturns = new Long2LongCounterMap(0);
        for (Slice slice : holder.getSlices()) {
            getBalance(slice.getResource());
            unsentReturns.getAndAdd(slice.getResource(), slice.getReturning());
        }
        balances.forEachLong((resource, balance) -> {
            long idle = holder.getIdle(resource) + unsentReturns.get(resource);
            if (idle + frozenByResource.get(resource) != balance.held) {
                throw Descriptions.createViolation(
                        referenceData.get(),
                        resource,
                        "%s is idle and %s is frozen, but %s of what was lent is left",
                        idle,
                        frozenByResource.get(resource),
                        balance.held);
            }
        });
    }

    private Balance getBalance(long resource) {
        Balance balance = balances.get(resource);
        if (balance == null) {
            balance = new Balance();
            balance.held = getHeld(resource);
            balances.put(resource, balance);
        }
        return balance;
    }
}
