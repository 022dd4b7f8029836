package io.tidemark.ledger.settlement;

import io.tidemark.control.SettlementPrices;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.ledger.valuation.FeedMonitor;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.SettlementEffect;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.SettlementProposalDecoder;
import io.tidemark.protocol.wire.SettlementProposalEncoder;
import io.tidemark.protocol.wire.SettlementVerdictEncoder;
import io.tidemark.protocol.wire.UnpricedContractsEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tries a settlement on the positions, and changes none of them. Only a member's shard knows its positions, so shard 0 sends
 * the prices to the others ahead of its probe, and has each one's verdict when that shard acknowledges the probe.
 */
public final class SettlementReview {
    private static final int PRICES_PER_MESSAGE = 5_000;

    private final Shard shard;
    private final Marks marks;
    private final FeedMonitor feeds;
    private final Members members;
    private final Settlement settlement;

    /** The prices received so far, in contract order. */
    private final LongArrayList proposal = new LongArrayList(0, Long.MAX_VALUE);

    /** At shard 0, by group: why its latest verdict refuses the settlement. */
    private final NavigableMap<Integer, String> objectionsByGroup = new TreeMap<>();

    public SettlementReview(Shard shard, Marks marks, FeedMonitor feeds, Members members, Settlement settlement) {
        this.shard = shard;
        this.marks = marks;
        this.feeds = feeds;
        this.members = members;
        this.settlement = settlement;
    }

    private SettlementPrices resolvePrices(Command.Settle command) {
        return new SettlementPrices(command, settlement.getTradingDay(), shard.getReferenceData(), marks::getPrice);
    }

    /** Returns the effects on this shard's members, or throws the {@link InvalidInputException} that would reject it. */
    public List<SettlementEffect> previewSettlement(Command.Settle command) {
        return computeEffects(resolvePrices(command).toProposal());
    }

    /** Asks every shard and engine for its verdict on a valid command. */
    public void startReview(Command.Settle command) {
        long[] prices = resolvePrices(command).toProposal();
        int ownGroup = shard.layout.getShardGroup(shard.index);
        objectionsByGroup.clear();
        recordVerdict(ownGroup, findObjection(prices));
        var unpricedContracts = new BitSet();
        IntStream.range(0, prices.length)
                .forEach(contract -> unpricedContracts.set(contract, prices[contract] == Messages.NO_PRICE));
        sendUnpricedContracts(unpricedContracts);
        for (int start = 0; start < prices.length; start += PRICES_PER_MESSAGE) {
            int count = Math.min(PRICES_PER_MESSAGE, prices.length - start);
            ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES);
            bytes.asLongBuffer().put(prices, start, count);
            byte[] message = Messages.encode(
                    new SettlementProposalEncoder(), encoder -> encoder.putPrices(bytes.array(), 0, bytes.capacity()));
            shard.layout
                    .listGroups(Role.LEDGER)
                    .filter(group -> group != ownGroup)
                    .forEach(group -> shard.outbox.send(group, new UnsafeBuffer(message), 0, message.length));
        }
    }

    /** Returns a contract that would settle at a mark whose polls precede {@code timeNs}, or null. It probes for newer ones. */
    public @Nullable String findOutdatedMark(Command.Settle command, long timeNs) {
        ReferenceData data = shard.getReferenceData();
        BitSet contracts = new BitSet();
        contracts.set(0, data.getContractCount());
        command.prices().forEach(row -> contracts.clear(data.requireContract(row.contract())));
        if (command.expiries() != null) {
            command.expiries().forEach(row -> contracts.clear(data.requireContract(row.contract())));
        }
        String outdatedContract = null;
        for (int index = contracts.nextSetBit(0); index >= 0; index = contracts.nextSetBit(index + 1)) {
            if (!data.isExpired(index) && !feeds.probes.requirePolls(index, timeNs)) {
                outdatedContract = data.getContract(index).name();
            }
        }
        return outdatedContract;
    }

    /** Lets the engines match all contracts again. */
    public void abandonReview() {
        sendUnpricedContracts(new BitSet());
    }

    private void sendUnpricedContracts(BitSet contracts) {
        byte[] bits = contracts.toByteArray();
        byte[] message =
                Messages.encode(new UnpricedContractsEncoder(), encoder -> encoder.putContracts(bits, 0, bits.length));
        shard.layout
                .listGroups(Role.ENGINE)
                .forEach(group -> shard.outbox.send(group, new UnsafeBuffer(message), 0, message.length));
    }

    /** Returns why a group refuses the settlement, or null if none does. */
    public @Nullable String findObjection() {
        return objectionsByGroup.isEmpty()
                ? null
                : objectionsByGroup.firstEntry().getValue();
    }

    public void onProposal(int sourceGroup, SettlementProposalDecoder message) {
        byte[] bytes = new byte[message.pricesLength()];
        message.getPrices(bytes, 0, bytes.length);
        for (LongBuffer prices = ByteBuffer.wrap(bytes).asLongBuffer(); prices.hasRemaining(); ) {
            proposal.addLong(prices.get());
        }
        if (proposal.size() == shard.getReferenceData().getContractCount()) {
            String objection = findObjection(proposal.toLongArray());
            proposal.clear();
            byte[] verdict = Messages.encode(new SettlementVerdictEncoder(), encoder -> encoder.objection(objection));
            shard.outbox.send(sourceGroup, new UnsafeBuffer(verdict), 0, verdict.length);
        }
    }

    /** A late verdict on an earlier proposal is replaced by the current one, which follows it in the channel. */
    public void recordVerdict(int group, String objection) {
        if (objection.isEmpty()) {
            objectionsByGroup.remove(group);
        } else {
            objectionsByGroup.put(group, objection);
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, proposal, output::writeLong);
        Snapshots.writeEach(output, objectionsByGroup.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeUTF(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> proposal.addLong(input.readLong()));
        Snapshots.readEach(input, () -> objectionsByGroup.put(input.readInt(), input.readUTF()));
    }

    private String findObjection(long[] prices) {
        try {
            computeEffects(prices);
            return "";
        } catch (InvalidInputException error) {
            return String.valueOf(error.getMessage());
        }
    }

    private List<SettlementEffect> computeEffects(long[] prices) {
        return members.listMembers().stream()
                .map(member -> computeEffect(member, prices))
                .toList();
    }

    private SettlementEffect computeEffect(LedgerMember member, long[] prices) {
        ReferenceData referenceData = shard.getReferenceData();
        WideSum sum = new WideSum();
        sum.copyFrom(member.profit);
        members.addGain(
                member,
                contract -> {
                    if (prices[contract] == Messages.NO_PRICE) {
                        throw new InvalidInputException(
                                referenceData.getContract(contract).describeMissingPrice());
                    }
                    return referenceData.computeLotValue(contract, prices[contract])
                            - member.valuation.getLotValue(contract);
                },
                sum);
        String name = referenceData.getMember(member.index).name();
        long profit = sum.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
        long closingCash = member.getCash() + profit;
        if (Math.max(Math.abs(profit), Math.abs(closingCash)) >= WideSum.MAX_RESULT) {
            throw new InvalidInputException("the profit or the cash of member '" + name
                    + "' would reach the maximum of " + Money.format(WideSum.MAX_RESULT) + " in absolute value");
        }
        return new SettlementEffect(name, member.getCash(), profit, closingCash);
    }
}
