package io.tidemark.gateway.order;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.RetractOrdersDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The new orders that clients had sent before their cancel-all at the engines. Such an order can arrive behind the engines' notice,
 * for example from the socket of a paused node, and must then not trade.
 */
public final class RetractedOrders {
    private static final int ALL_ACCOUNTS = RetractOrdersDecoder.accountNullValue();

    /** One client's retractions. Each is the end of a range of request ids. */
    private static final class Retractions {
        final Map<Integer, Long> endIdsByAccount = new TreeMap<>();
        long maxEndId;
    }

    /** By member and client id. A client's entry lasts until its first later order. */
    private final Int2ObjectHashMap<Map<Long, Retractions>> clientsByMember = new Int2ObjectHashMap<>();

    public void addRetraction(int member, long clientId, int account, long endRequestId) {
        Map<Long, Retractions> clients = clientsByMember.computeIfAbsent(member, unused -> new LinkedHashMap<>());
        Retractions retractions = clients.computeIfAbsent(clientId, unused -> new Retractions());
        retractions.endIdsByAccount.merge(account, endRequestId, Math::max);
        retractions.maxEndId = Math.max(retractions.maxEndId, endRequestId);
        if (clients.size() > CancelRequest.Retraction.MAX_CLIENT_COUNT) {
            clients.remove(clients.keySet().iterator().next());
        }
    }

    /** Returns whether a new order is retracted. A client's requests arrive in the order of their ids. */
    public boolean checkOrder(AccountState account, long clientId, long requestId) {
        Map<Long, Retractions> clients = clientsByMember.isEmpty() ? null : clientsByMember.get(account.member.index);
        Retractions retractions = clients == null ? null : clients.get(clientId);
        if (clients == null || retractions == null) {
            return false;
        }
        if (requestId >= retractions.maxEndId) {
            clients.remove(clientId);
            if (clients.isEmpty()) {
                clientsByMember.remove(account.member.index);
            }
            return false;
        }
        return requestId < retractions.endIdsByAccount.getOrDefault(ALL_ACCOUNTS, Long.MIN_VALUE)
                || requestId < retractions.endIdsByAccount.getOrDefault(account.index, Long.MIN_VALUE);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, clientsByMember.keySet().stream().sorted().toList(), member -> {
            output.writeInt(member);
            Snapshots.writeEach(
                    output, clientsByMember.getOrDefault(member, Map.of()).entrySet(), client -> {
                        output.writeLong(client.getKey());
                        Snapshots.writeEach(
                                output, client.getValue().endIdsByAccount.entrySet(), entry -> {
                                    output.writeInt(entry.getKey());
                                    output.writeLong(entry.getValue());
                                });
                    });
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            int member = input.readInt();
            Snapshots.readEach(input, () -> {
                long clientId = input.readLong();
                Snapshots.readEach(input, () -> addRetraction(member, clientId, input.readInt(), input.readLong()));
            });
        });
    }
}
