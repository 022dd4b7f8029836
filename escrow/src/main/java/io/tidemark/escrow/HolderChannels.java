package io.tidemark.escrow;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.DenialEncoder;

/** Sends a shard's messages to the holders, and records the effect of each in its loan. */
final class HolderChannels {
    private static final long NO_TRIM = 0;

    private final MessageWriter writer;
    private final AllocationEncoder allocationEncoder = new AllocationEncoder();
    private final DenialEncoder denialEncoder = new DenialEncoder();

    private long nowNs;

    HolderChannels(MessageSink sink) {
        writer = new MessageWriter(sink);
    }

    void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    void sendAllocation(Pool pool, Loan loan, long amount, long allowance) {
        beginAllocation(pool, loan, amount, allowance, NO_TRIM);
        writer.send(loan.holder, allocationEncoder);
    }

    void sendAnswer(Pool pool, WaitingRequest request, long amount, long allowance) {
        beginAllocation(pool, request.loan, amount, allowance, NO_TRIM)
                .requestNumber(request.requestNumber)
                .requestAgeNs(nowNs - request.arrivalTimeNs)
                .availableElsewhere(pool.getAvailableBoundFor(request, nowNs));
        writer.send(request.loan.holder, allocationEncoder);
        request.isAnswered = true;
    }

    void sendTrim(Pool pool, Loan loan, long trimTarget) {
        beginAllocation(pool, loan, 0, loan.allowance, trimTarget);
        writer.send(loan.holder, allocationEncoder);
    }

    void sendDenial(Pool pool, Loan loan, long threshold) {
        pool.setDenialThreshold(loan, threshold);
        writer.begin(denialEncoder)
                .resource(pool.resource)
                .threshold(threshold)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch);
        writer.send(loan.holder, denialEncoder);
    }

    private AllocationEncoder beginAllocation(Pool pool, Loan loan, long amount, long allowance, long trimTarget) {
        pool.lendCredit(loan, amount);
        pool.setDenialThreshold(loan, Loan.NO_DENIAL);
        boolean requiresReturn = loan.recordAllocation(amount, allowance, /* isTrim= */ trimTarget != NO_TRIM, nowNs);
        return writer.begin(allocationEncoder)
                .resource(pool.resource)
                .amount(amount)
                .allowance(allowance)
                .trimTarget(trimTarget)
                .requestNumber(0)
                .requestAgeNs(0)
                .availableElsewhere(Long.MAX_VALUE)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch)
                .requiresReturn(Messages.toFlag(requiresReturn));
    }
}
