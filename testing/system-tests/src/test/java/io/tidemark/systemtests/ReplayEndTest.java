package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay listens until the last consequence of its tape. */
class ReplayEndTest {
    /** With this many positions, a shard revalues its members only once a second. */
    private static final int PASSIVE_ACCOUNT_COUNT = 12_500;

    private static final int CONTRACT_COUNT = 20;

    @TempDir
    Path directory;

    @Test
    void historyHasTheShortfallCancelThatTheLastTradeCauses() throws Exception {
        // The first trade starts a correction interval, so the loss of the second is found only at its end.
        Path tape = Files.writeString(directory.resolve("tape.csv"), """
                time_us,action,account,member,order_id,contract,side,effect,quantity,price,time_in_force,amount
                0,new,LEVERAGED,,1,C0,buy,open,1,90,day,
                2000000,new,BUYER,,1,C0,buy,open,500,100.01,day,
                2000000,new,SELLER,,1,C0,sell,open,500,100.01,day,
                2200000,new,BUYER,,2,C0,buy,open,500,99.6,day,
                2200000,new,SELLER,,2,C0,sell,open,500,99.6,day,
                """);
        Path history = directory.resolve("history.csv");
        try (TestCluster cluster = TestCluster.start(
                directory, createExchange(), "--nodes=3", "--shards=1", "--set=warm_up_cpu_seconds=0")) {
            cluster.runCommand("replay", "--tape", tape, "--history", history).assertSuccess();

            assertThat(Files.readAllLines(history))
                    .anyMatch(line -> line.contains("LEVERAGED") && line.contains("shortfall"));
            assertThat(cluster.runCommand("audit", "--history", history).assertSuccess())
                    .contains("False rejects:");
        }
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "0", 10_000_000, 10_000_000);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, "P", 0, "1", "0.01", "100", "80", "120", "1", 1);
        }
        builder.addMember("PASSIVE", "100000000");
        for (int account = 0; account < PASSIVE_ACCOUNT_COUNT; account++) {
            builder.addAccount("P" + account, "PASSIVE", 0, "");
        }
        ReferenceData referenceData = builder.addMember("LEVERAGED", "1015")
                .addMember("BUYER", "1000000")
                .addMember("SELLER", "1000000")
                .addAccount("LEVERAGED", "LEVERAGED", 0, "")
                .addAccount("BUYER", "BUYER", 0, "")
                .addAccount("SELLER", "SELLER", 0, "")
                .build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData)
                .add("LEVERAGED", "C0", 100, 0)
                .add("SELLER", "C0", 0, 100);
        for (int account = 0; account < PASSIVE_ACCOUNT_COUNT; account++) {
            for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
                positions.add(account, contract, account % 2, 1 - account % 2);
            }
        }
        return new Exchange(referenceData, positions.build());
    }
}
