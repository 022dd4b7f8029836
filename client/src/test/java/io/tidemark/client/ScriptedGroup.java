package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryEncoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Three scripted nodes that serve as every group of a cluster with one member and one contract. */
final class ScriptedGroup implements AutoCloseable {
    final List<String> accountNames = new CopyOnWriteArrayList<>(List.of("A1"));
    final ScriptedNode firstLeader = new ScriptedNode(this::writeDirectory);
    final ScriptedNode secondLeader = new ScriptedNode(this::writeDirectory);
    final ScriptedNode thirdLeader = new ScriptedNode(this::writeDirectory);

    private final List<ScriptedNode> nodes =
            new CopyOnWriteArrayList<>(List.of(firstLeader, secondLeader, thirdLeader));

    /** The only address of the shard's replicas, once they have left the three nodes. */
    private volatile @Nullable ScriptedNode shardNode;

    ScriptedGroup() throws IOException {
        firstLeader.becomeLeader(1);
    }

    ClientConfig createConfig() {
        return ClientConfig.create(nodes.stream().map(ScriptedNode::getEndpoint).toList(), List.of(ScriptedNode.TOKEN));
    }

    /** Closes {@code node}, and returns its replacement on another address. */
    ScriptedNode moveNode(ScriptedNode node) throws IOException {
        var replacement = new ScriptedNode(this::writeDirectory);
        nodes.set(nodes.indexOf(node), replacement).close();
        return replacement;
    }

    ScriptedNode moveShard() throws IOException {
        var replacement = new ScriptedNode(this::writeDirectory);
        replacement.becomeLeader(1);
        CloseHelper.close(shardNode);
        shardNode = replacement;
        return replacement;
    }

    /** Returns a further node that serves the directory. The caller closes it. */
    ScriptedNode createSeed() throws IOException {
        return new ScriptedNode(this::writeDirectory);
    }

    /** Open connections stay. */
    void refuseConnections() {
        nodes.forEach(ScriptedNode::refuseConnections);
    }

    @Override
    public void close() {
        nodes.forEach(ScriptedNode::close);
        CloseHelper.close(shardNode);
    }

    private void writeDirectory(DirectoryEncoder directory) {
        var addresses = directory.gatewayCount(1).engineCount(1).shardCount(1).nodesCount(9);
        for (int node = 0; node < 9; node++) {
            ScriptedNode shard = shardNode;
            Endpoint endpoint = (node >= 6 && shard != null ? shard : nodes.get(node % 3)).getEndpoint();
            addresses.next().port(endpoint.port()).host(endpoint.host());
        }
        directory.contractsCount(1).next().tickSize(Prices.ONE).name("ESZ");
        directory.membersCount(1).next().name("M1");
        var accounts = directory.accountsCount(accountNames.size());
        accountNames.forEach(
                name -> accounts.next().account(accountNames.indexOf(name)).name(name));
    }
}
