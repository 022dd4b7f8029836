package io.tidemark.gateway;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.lender.Lender;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AccountReleasedDecoder;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.EngineStatusDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.FrozenReportDecoder;
import io.tidemark.protocol.wire.LeaseGrantEncoder;
import io.tidemark.protocol.wire.LeaseRequestDecoder;
import io.tidemark.protocol.wire.MarginTermsAckDecoder;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.protocol.wire.RetentionNoticeDecoder;
import io.tidemark.protocol.wire.RevaluationRequestDecoder;
import io.tidemark.protocol.wire.SpreadCountDecoder;
import io.tidemark.protocol.wire.StepPermitRequestDecoder;
import io.tidemark.protocol.wire.StepPermitResponseEncoder;
import io.tidemark.protocol.wire.StepPermitReturnDecoder;
import io.tidemark.reference.ReferenceData;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The production lenders of all shards and the idle holders of the other groups, as seen by gateway 0. */
public final class EscrowPeers {
    private record Envelope(int source, int destination, DirectBuffer message) {}

    /** The delivered confirmations, as "[all ]CONTRACT: LONG/SHORT[ withheld AMOUNT spent AMOUNT]". */
    public final List<String> confirmations = new ArrayList<>();

    private final GroupLayout layout;
    private final Supplier<ReferenceData> referenceData;
    private final BiConsumer<Integer, DirectBuffer> gatewayChannel;
    private final Map<Integer, Lender> lenders = new HashMap<>();
    private final Map<Integer, Holder> holders = new HashMap<>();
    private final Queue<Envelope> inFlight = new ArrayDeque<>();
    private ClaimResult engineClaimResult;

    EscrowPeers(
            GroupLayout layout,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Supplier<ReferenceData> referenceData,
            BiConsumer<Integer, DirectBuffer> gatewayChannel) {
        this.layout = layout;
        this.referenceData = referenceData;
        this.gatewayChannel = gatewayChannel;
        for (int group = 1; group < layout.getGroupCount(); group++) {
            if (layout.getRole(group) == Role.LEDGER) {
                lenders.put(
                        group,
                        new Lender(
                                layout,
                                opening,
                                policy,
                                createSink(group),
                                resource -> getCapacity(referenceData.get(), resource)));
            } else {
                holders.put(
                        group,
                        new Holder(
                                group,
                                layout,
                                opening,
                                policy,
                                createSink(group),
                                (claimId, result) -> engineClaimResult = result));
            }
        }
    }

    void receive(int shardGroup, DirectBuffer message) {
        inFlight.add(new Envelope(0, shardGroup, message));
    }

    public List<Integer> listTemplateIdsInFlight() {
        return inFlight.stream()
                .map(envelope -> Messages.getTemplateId(envelope.message(), 0))
                .toList();
    }

    /** Delivers the oldest message in flight. Returns false if there is none. */
    public boolean deliverMessage(long nowNs) {
        Envelope envelope = inFlight.poll();
        if (envelope == null) {
            return false;
        }
        if (envelope.destination() == 0) {
            gatewayChannel.accept(envelope.source(), envelope.message());
        } else if (holders.containsKey(envelope.destination())) {
            Holder holder = holders.get(envelope.destination());
            holder.beginEntry(nowNs);
            holder.onMessage(envelope.message(), 0);
            holder.endEntry();
        } else {
            deliverToShard(envelope, nowNs);
        }
        return true;
    }

    /** Moves {@code amount} from what the holder owes to the settled amount, as the ledger does on a fill. */
    void settle(long resource, int holder, int epoch, long amount, long nowNs) {
        Lender lender = getLender(resource);
        lender.beginEntry(nowNs);
        lender.settleFill(lender.getPool(resource), holder, epoch, amount);
        lender.endEntry();
    }

    /** Moves {@code amount} from the settled amount to the pool, as the ledger does with what no requirement needs. */
    void releaseSettled(long resource, long amount, long nowNs) {
        Lender lender = getLender(resource);
        Pool pool = lender.getPool(resource);
        lender.beginEntry(nowNs);
        lender.setTargets(pool, pool.getCapacity(), pool.getSettled() - amount);
        lender.endEntry();
    }

    /** Claims lots at the engine, and delivers messages until that is decided. */
    boolean takeEngineLots(long resource, long amount, long nowNs) {
        runEngineEntry(
                nowNs,
                holder -> engineClaimResult = holder.claimCredit(holder.getSlice(resource), amount, 0, Long.MAX_VALUE));
        while (engineClaimResult == ClaimResult.PENDING) {
            if (!deliverMessage(nowNs)) {
                throw new AssertionError("the ledger leaves the engine's claim undecided");
            }
        }
        return engineClaimResult == ClaimResult.GRANTED;
    }

    void releaseEngineLots(long resource, long amount, long nowNs) {
        runEngineEntry(nowNs, holder -> holder.releaseCredit(holder.getSlice(resource), amount, 0));
    }

    private void runEngineEntry(long nowNs, Consumer<Holder> action) {
        Holder holder = holders.get(layout.getEngineGroup(0));
        holder.beginEntry(nowNs);
        action.accept(holder);
        holder.endEntry();
    }

    public long getOutstanding(long resource) {
        return getLender(resource).peekPool(resource).getOutstanding(0);
    }

    private void deliverToShard(Envelope envelope, long nowNs) {
        int templateId = Messages.getTemplateId(envelope.message(), 0);
        if (templateId == LeaseRequestDecoder.TEMPLATE_ID) {
            LeaseRequestDecoder request = Messages.wrapDecoder(new LeaseRequestDecoder(), envelope.message(), 0);
            byte[] grant = Messages.encode(
                    new LeaseGrantEncoder(),
                    message -> message.requestTimeNs(request.requestTimeNs()).epoch(request.epoch()));
            inFlight.add(new Envelope(envelope.destination(), 0, new UnsafeBuffer(grant)));
        } else if (templateId == StepPermitRequestDecoder.TEMPLATE_ID) {
            int member = Messages.wrapDecoder(new StepPermitRequestDecoder(), envelope.message(), 0)
                    .member();
            byte[] grant = Messages.encode(
                    new StepPermitResponseEncoder(),
                    message -> message.member(member)
                            .granted(Messages.toFlag(true))
                            .stepLoss(0));
            inFlight.add(new Envelope(envelope.destination(), 0, new UnsafeBuffer(grant)));
        } else if (templateId == PositionConfirmationDecoder.TEMPLATE_ID) {
            applyConfirmation(Messages.wrapDecoder(new PositionConfirmationDecoder(), envelope.message(), 0), nowNs);
        } else if (templateId != ChangeAckDecoder.TEMPLATE_ID
                && templateId != AccountReleasedDecoder.TEMPLATE_ID
                && templateId != FrozenReportDecoder.TEMPLATE_ID
                && templateId != SpreadCountDecoder.TEMPLATE_ID
                && templateId != MarginTermsAckDecoder.TEMPLATE_ID
                && templateId != RetentionNoticeDecoder.TEMPLATE_ID
                && templateId != EngineStatusDecoder.TEMPLATE_ID
                && templateId != RevaluationRequestDecoder.TEMPLATE_ID
                && templateId != StepPermitReturnDecoder.TEMPLATE_ID) {
            Lender lender = lenders.get(envelope.destination());
            lender.beginEntry(nowNs);
            lender.onMessage(envelope.source(), envelope.message(), 0);
            lender.endEntry();
        }
    }

    private void applyConfirmation(PositionConfirmationDecoder confirmation, long nowNs) {
        long resource = ResourceIds.getFunds(referenceData.get().getAccountMember(confirmation.account()));
        if (confirmation.epoch() >= getLender(resource).getFirstUnreclaimedEpoch(0)) {
            settle(resource, 0, confirmation.epoch(), confirmation.spentReserve(), nowNs);
        }
        confirmations.add(String.format(
                Locale.ROOT,
                "%s%d: %d/%d%s",
                confirmation.replacesAll() == Flag.TRUE ? "all " : "",
                confirmation.contract(),
                confirmation.longLots(),
                confirmation.shortLots(),
                confirmation.complete() == Flag.TRUE
                        ? " withheld " + Money.format(confirmation.withheldChange()) + " spent "
                                + Money.format(confirmation.spentReserve())
                        : ""));
    }

    /** Fences and reclaims the gateway's epoch at every shard. */
    void reclaimEpoch(int epoch, long nowNs) {
        for (Lender lender : lenders.values()) {
            lender.beginEntry(nowNs);
            lender.fenceEpoch(0, epoch);
            lender.reclaimEpoch(0, epoch);
            lender.endEntry();
        }
    }

    private Lender getLender(long resource) {
        return lenders.get(layout.getShardGroup(layout.getOwnerShard(ResourceIds.getOwner(resource))));
    }

    private MessageSink createSink(int source) {
        return (destination, buffer, offset, length) ->
                inFlight.add(new Envelope(source, destination, ReplicatedGateway.copyMessage(buffer, offset, length)));
    }

    private static long getCapacity(ReferenceData referenceData, long resource) {
        return ResourceIds.isFunds(resource)
                ? referenceData.getMember(ResourceIds.getOwner(resource)).equityCents()
                : OpeningAllocation.getPositionLimit(referenceData, resource);
    }
}
