package io.tidemark.ledger.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeCommandTest {
    @Test
    void accountsAreAddedOnceByTheLastPartAndNotByAnInterruptedAttempt() {
        TestExchange exchange = TestExchange.createDefault();
        int group = exchange.cluster.layout.getShardGroup(0);
        List<byte[]> parts = splitCommand(new Command.AddAccounts(IntStream.range(0, 50_000)
                .mapToObj(index -> new Command.NewAccount("N" + index, "LARGE", index % 3, null))
                .toList()));
        assertThat(parts).hasSizeGreaterThan(2);

        parts.subList(0, 2).forEach(part -> exchange.cluster.submitCommand(group, part));
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        exchange.cluster.changeLeader(group);
        parts.subList(2, parts.size()).forEach(part -> exchange.cluster.submitCommand(group, part));
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.cluster.getLedger(0).findChange("key")).isNull();

        for (byte[] part : parts) {
            exchange.cluster.restoreSecondReplicas();
            exchange.cluster.submitCommand(group, part);
            exchange.cluster.submitCommand(group, part);
            exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        }
        assertThat(exchange.getChange("key").status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getStatus(exchange.placeBuyOrder("N49999", 1, "100")))
                .isEqualTo("accepted");
    }

    @Test
    void accountThatIsAddedBeforeTheLastPartRejectsALongCommandThatRepeatsIt() {
        TestExchange exchange = TestExchange.createDefault();
        int group = exchange.cluster.layout.getShardGroup(0);
        List<Command.NewAccount> accounts = IntStream.range(0, 30_000)
                .mapToObj(index -> new Command.NewAccount("N" + index, "LARGE", 0, null))
                .toList();
        List<byte[]> parts = new ArrayList<>(splitCommand(new Command.AddAccounts(accounts)));
        assertThat(parts).hasSizeGreaterThan(AdminCodec.EMPTY_PART_COUNT);
        var single = new LedgerRequest.Submit("single", new Command.AddAccounts(accounts.subList(7, 8)));
        parts.add(parts.size() - 1, AdminCodec.encodeLoggedCommand("operator", single));

        parts.forEach(part -> exchange.cluster.submitCommand(group, part));
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.getChange("single").status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getChange("key").detail()).contains("duplicate account 'N7'");
    }

    @Test
    void settlesTheMaximumNumberOfContracts() {
        ReferenceDataBuilder builder = TestExchange.createReferenceData();
        IntStream.range(2, Bounds.MAX_CONTRACT_COUNT)
                .forEach(index ->
                        builder.addContract("C" + index, "X", index % 2, "10", "1", "100", "50", "150", "0", 1));
        var exchange = new TestExchange(new Exchange(builder.build()));
        exchange.executeTrade("S0", "C29999", Side.BUY, 1, "100");
        List<Command.ContractPrices> prices = exchange.getReferenceData().getContracts().stream()
                .map(contract -> new Command.ContractPrices(
                        contract.name(), Prices.parse("102"), contract.lowerLimit(), contract.upperLimit()))
                .toList();

        splitCommand(new Command.Settle(1, prices))
                .forEach(part -> exchange.cluster.submitCommand(exchange.cluster.layout.getShardGroup(0), part));
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        exchange.cluster.restoreSecondReplicas();

        assertThat(exchange.getChange("key").status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getStatement("LARGE", 1).profit()).isEqualTo(-20_00);
    }

    private static List<byte[]> splitCommand(Command command) {
        List<byte[]> parts = AdminCodec.splitLoggedCommand(
                AdminCodec.encodeLoggedCommand("operator", new LedgerRequest.Submit("key", command)));
        assertThat(parts).allMatch(part -> part.length <= Replica.MAX_COMMAND_LENGTH);
        return parts;
    }
}
