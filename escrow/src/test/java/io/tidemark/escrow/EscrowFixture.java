package io.tidemark.escrow;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.lender.Lender;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.OpeningRule;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One member's resources at four gateways, one engine and one shard, with channels that the test drives. */
public final class EscrowFixture {
    static final int GATEWAY_COUNT = 4;
    public static final int HOLDER_COUNT = GATEWAY_COUNT + 1;
    public static final long CAPACITY = 100_000;
    public static final long FUNDS = ResourceIds.getFunds(0);
    static final long LIMIT = ResourceIds.getMemberLimit(0, 0, true);

    static final GroupLayout LAYOUT = new GroupLayout(GATEWAY_COUNT, 1, 1);
    private static final AllocationPolicy POLICY = AllocationPolicy.createDefault();
    private final OpeningAllocation opening;

    final long resource;
    public final Holder[] holders = new Holder[HOLDER_COUNT];

    /** The granted and unspent amount of each holder's current epoch. */
    public final long[] frozen = new long[HOLDER_COUNT];

    public final BitSet unreachableHolders = new BitSet();
    boolean isLenderChannelFull;
    public Lender lender;
    public long nowNs;
    long messageCount;

    private final List<Queue<DirectBuffer>> toLender = createChannels();
    private final List<Queue<DirectBuffer>> toHolder = createChannels();
    private final Map<Long, Long> claimAmounts = new HashMap<>();
    private final Map<Long, ClaimResult> claimResults = new HashMap<>();

    EscrowFixture(long resource) {
        this(resource, OpeningRule.LATEST);
    }

    public EscrowFixture(long resource, OpeningRule rule) {
        Exchange exchange = createExchange();
        opening = new OpeningAllocation(
                new Exchange(exchange.referenceData(), exchange.positions(), rule), LAYOUT, POLICY);
        this.resource = resource;
        createTiers();
    }

    public Pool getPool() {
        return lender.peekPool(resource);
    }

    public long startClaim(int holder, long amount) {
        long claimId = claimAmounts.size();
        claimAmounts.put(claimId, amount);
        runHolderEntry(
                holder,
                target -> recordResult(
                        holder,
                        claimId,
                        target.claimCredit(
                                target.getSlice(resource), amount, claimId, nowNs + target.getParkTimeoutNs())));
        return claimId;
    }

    public ClaimResult getResult(long claimId) {
        return claimResults.get(claimId);
    }

    public ClaimResult completeClaim(int holder, long amount) {
        long claimId = startClaim(holder, amount);
        deliverAll();
        while (getResult(claimId) == ClaimResult.PENDING && lender.getNextDeadlineNs() != Long.MAX_VALUE) {
            advanceTime(Math.max(0, lender.getNextDeadlineNs() - nowNs));
            runLenderEntry(pool -> {});
            deliverAll();
        }
        return getResult(claimId);
    }

    public void release(int holder, long amount) {
        frozen[holder] -= amount;
        runHolderEntry(holder, target -> target.releaseCredit(target.getSlice(resource), amount, target.getEpoch()));
    }

    public void advanceTime(long durationNs) {
        nowNs += durationNs;
        for (int holder = 0; holder < HOLDER_COUNT; holder++) {
            runHolderEntry(holder, target -> {});
        }
    }

    public void runHolderEntry(int holder, Consumer<Holder> action) {
        holders[holder].beginEntry(nowNs);
        action.accept(holders[holder]);
        holders[holder].endEntry();
    }

    public void runLenderEntry(Consumer<Pool> action) {
        lender.beginEntry(nowNs);
        action.accept(lender.getPool(resource));
        lender.endEntry();
    }

    public boolean deliverToLender(int holder) {
        DirectBuffer message = toLender.get(holder).poll();
        if (message != null) {
            runLenderEntry(pool -> lender.onMessage(holder, message, 0));
        }
        return message != null;
    }

    public boolean deliverToHolder(int holder) {
        DirectBuffer message = toHolder.get(holder).poll();
        if (message != null) {
            runHolderEntry(holder, target -> target.onMessage(message, 0));
        }
        return message != null;
    }

    /** Delivers messages until the channels of the reachable holders are empty. */
    public void deliverAll() {
        long maxMessageCount = messageCount + 10_000;
        for (boolean hasDelivered = true; hasDelivered; ) {
            hasDelivered = false;
            for (int holder = 0; holder < HOLDER_COUNT; holder++) {
                if (!unreachableHolders.get(holder)) {
                    hasDelivered |= deliverToLender(holder);
                    hasDelivered |= deliverToHolder(holder);
                }
            }
            if (messageCount > maxMessageCount) {
                throw new AssertionError("the tiers exchange messages without end");
            }
        }
    }

    byte[] writeSnapshots() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream output = new DataOutputStream(bytes)) {
            lender.writeSnapshot(output);
            for (Holder holder : holders) {
                holder.writeSnapshot(output);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }

    void restartFromSnapshots() {
        try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(writeSnapshots()))) {
            createTiers();
            lender.readSnapshot(input);
            for (Holder holder : holders) {
                holder.readSnapshot(input);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void createTiers() {
        lender = new Lender(
                LAYOUT,
                opening,
                POLICY,
                (group, buffer, offset, length) -> enqueue(toHolder.get(group), buffer, offset, length),
                unused -> CAPACITY);
        for (int index = 0; index < HOLDER_COUNT; index++) {
            int holder = index;
            holders[holder] = new Holder(
                    holder,
                    LAYOUT,
                    opening,
                    POLICY,
                    new MessageSink() {
                        @Override
                        public void send(int group, DirectBuffer buffer, int offset, int length) {
                            enqueue(toLender.get(holder), buffer, offset, length);
                        }

                        @Override
                        public boolean isFull(int group) {
                            return isLenderChannelFull;
                        }
                    },
                    (claimId, result) -> recordResult(holder, claimId, result));
        }
    }

    private void recordResult(int holder, long claimId, ClaimResult result) {
        claimResults.put(claimId, result);
        frozen[holder] += result == ClaimResult.GRANTED ? claimAmounts.get(claimId) : 0;
    }

    private void enqueue(Queue<DirectBuffer> channel, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        channel.add(new UnsafeBuffer(bytes));
        messageCount++;
    }

    private static List<Queue<DirectBuffer>> createChannels() {
        return Stream.<Queue<DirectBuffer>>generate(ArrayDeque::new)
                .limit(HOLDER_COUNT)
                .toList();
    }

    static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", CAPACITY, CAPACITY)
                .addContract("C", "P", 0, "1", "1", "100", "50", "150", "0", 1)
                .addMember("M", "1000.00");
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            builder.addAccount("A" + gateway, "M", gateway, "");
        }
        return new Exchange(builder.build());
    }
}
