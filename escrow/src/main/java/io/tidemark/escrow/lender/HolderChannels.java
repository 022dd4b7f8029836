package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.DenialEncoder;
import java.util.function.ToLongFunction;

/** Sends a shard's messages to the holders, and records the effect of each in its loan. */
final class HolderChannels {

    private final MessageSink sink;
    private final MessageWriter writer;
    private final AllocationEncoder allocationEncoder = new AllocationEncoder();
    private final DenialEncoder denialEncoder = new DenialEncoder();

    private long nowNs;

    /** As {@link Lender#setUseEstimator}. */
    ToLongFunction<Pool> useEstimator = pool -> 0;

    HolderChannels(MessageSink sink) {
        this.sink = sink;
        writer = new MessageWriter(sink);
    }

    boolean isResponsive(Loan loan) {
        return sink.isResponsive(loan.holder);
    }

    void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    void sendAllocation(Pool pool, Loan loan, long amount, long allowance) {
        beginAllocation(pool, loan, amount, allowance, /* isTrim= */ false);
        writer.send(loan.holder, allocationEncoder);
    }

    void sendResponse(Pool pool, WaitingRequest request, long amount, long allowance) {
        beginAllocation(pool, request.loan, amount, allowance, /* isTrim= */ false)
                .requestNumber(request.requestNumber)
                .requestAgeNs(nowNs - request.arrivalTimeNs)
                .availableElsewhere(
                        ResourceIds.isFunds(pool.resource) && !request.isDenialDeferred
                                ? pool.getAvailableBoundFor(request, nowNs)
                                : Long.MAX_VALUE);
        writer.send(request.loan.holder, allocationEncoder);
        request.isAnswered = true;
    }

    /** Makes the holder return its idle credit, and every later release. */
    void sendSweep(Pool pool, Loan loan) {
        sendAllocation(pool, loan, /* amount= */ 0, /* allowance= */ 0);
    }

    void sendRecall(Pool pool, Loan loan, long recallAmount) {
        beginAllocation(pool, loan, 0, loan.allowance, /* isTrim= */ true).recallAmount(recallAmount);
        writer.send(loan.holder, allocationEncoder);
    }

    void sendTrim(Pool pool, Loan loan, long trimTarget) {
        beginAllocation(pool, loan, 0, loan.allowance, /* isTrim= */ true).trimTarget(trimTarget);
        writer.send(loan.holder, allocationEncoder);
    }

    void sendDenial(Pool pool, WaitingRequest request, long threshold, long availableBound) {
        Loan loan = request.loan;

        writer.begin(denialEncoder)
                .resource(pool.resource)
                .threshold(threshold)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch)
                .lentElsewhere(0)
                .used(pool.computeUse(availableBound, useEstimator))
                .requestNumber(request.requestNumber);
        writer.send(loan.holder, denialEncoder);
    }

    private AllocationEncoder beginAllocation(Pool pool, Loan loan, long amount, long allowance, boolean isTrim) {
        pool.lendCredit(loan, amount);
        pool.setDenialThreshold(loan, Loan.NO_DENIAL);
        boolean requiresReturn = loan.recordAllocation(amount, allowance, isTrim, nowNs);
        return writer.begin(allocationEncoder)
                .resource(pool.resource)
                .amount(amount)
                .allowance(allowance)
                .trimTarget(0)
                .recallAmount(0)
                .requestNumber(0)
                .requestAgeNs(0)
                .availableElsewhere(Long.MAX_VALUE)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch)
                .requiresReturn(Messages.toFlag(requiresReturn));
    }
}
