package io.tidemark.server.connection;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.session.client.Identity;
import java.util.stream.IntStream;

/** Encodes the {@code Directory} that one identity may see. Its inputs are thread-safe, so any thread may call. */
record DirectoryWriter(
        Topology topology,
        CurrentAddresses addresses,
        ReferenceData referenceData,
        Identity identity,
        boolean omitsAccounts) {
    byte[] encodeDirectory() {
        return Messages.encode(new DirectoryEncoder(), directory -> {
            directory
                    .gatewayCount(topology.layout().gatewayCount())
                    .engineCount(topology.layout().engineCount())
                    .shardCount(topology.layout().shardCount())
                    .contractVersion(referenceData.getContractVersion());
            writeNodes(directory);
            writeContracts(directory);
            writeMembers(directory);
            writeAccounts(directory);
        });
    }

    private void writeNodes(DirectoryEncoder directory) {
        var rows = directory.nodesCount(topology.nodes().size());
        for (Endpoint address : addresses.listAddresses()) {
            rows.next().port(address.port()).host(address.host());
        }
    }

    private void writeContracts(DirectoryEncoder directory) {
        var rows = directory.contractsCount(referenceData.getContractCount());
        for (int index = 0; index < referenceData.getContractCount(); index++) {
            Contract contract = referenceData.getContract(index);
            rows.next()
                    .tickSize(contract.tickSize())
                    .engine(contract.engine())
                    .lowerLimit(contract.lowerLimit())
                    .upperLimit(contract.upperLimit())
                    .halted(Messages.toFlag(referenceData.getStatus(index) == ContractStatus.HALTED))
                    .expired(Messages.toFlag(referenceData.isExpired(index)))
                    .name(contract.name());
        }
    }

    private void writeMembers(DirectoryEncoder directory) {
        int[] members = IntStream.range(0, referenceData.getMemberCount())
                .filter(identity::includesMember)
                .toArray();
        var rows = directory.membersCount(members.length);
        for (int member : members) {
            rows.next().member(member).name(referenceData.getMember(member).name());
        }
    }

    private void writeAccounts(DirectoryEncoder directory) {
        int[] accounts = IntStream.range(0, omitsAccounts ? 0 : referenceData.getAccountCount())
                .filter(account -> identity.includesMember(referenceData.getAccountMember(account))
                        && identity.canNameAccount(account))
                .toArray();
        var rows = directory.accountsCount(accounts.length);
        for (int account : accounts) {
            rows.next()
                    .account(account)
                    .member(referenceData.getAccountMember(account))
                    .gateway(referenceData.getAccountGateway(account))
                    .moveCount(referenceData.getMoveCount(account))
                    .firstSequence(referenceData.getFirstSequence(account))
                    .name(referenceData.getAccountName(account));
        }
    }
}
