package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.events.EarlierClientSink;
import io.tidemark.systemtests.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client of release 0.4.0, from its frozen classes, against a cluster of this build. */
class PreviousClientTest {

    @Test
    void clientTradesAndRunsEveryQuery(@TempDir Path workDirectory) throws Throwable {
        try (var cluster = TestCluster.start(workDirectory, FixtureRecorder.EXCHANGE, "--nodes=3")) {
            new ClientProgramV040().runProgram(cluster);
        }
    }

    @Test
    void clientTradesAMovedAccountAfterItConnectsAgain(@TempDir Path workDirectory) throws Throwable {
        var exchange = new Exchange(ReferenceData.builder()
                .addProduct("X", "0.1", "0", 500, 500)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
                .addMember("BUYER", "10000")
                .addAccount("B", "BUYER", 0, "")
                .addAccount("C", "BUYER", 0, "")
                .addAccount("D", "BUYER", 1, "")
                .build());
        try (var cluster = TestCluster.start(workDirectory, exchange, "--nodes=3", "--cores=1")) {
            new ClientProgramV040().runProgramWithMove(cluster);
        }
    }

    /** That client's decoder throws on an unknown value, so a node replaces each later reason, as {@link ClientProgramV040} checks for some. */
    @ParameterizedTest
    @ValueSource(strings = {"wire.EventType", "wire.Reason", "wire.Effect", "wire.ErrorCode", "admin.Change$Status"})
    void clientKnowsEveryEnumValueThatANodeSends(String enumName) throws Exception {
        assertThat(listConstants("io.tidemark.protocol." + enumName))
                .map(name -> enumName.equals("wire.Reason")
                        ? EarlierClientSink.toEarlierReason(Reason.valueOf(name))
                                .name()
                        : name)
                .isSubsetOf(listConstants("io.tidemark.frozen.v040.protocol." + enumName));
    }

    private static List<String> listConstants(String enumName) throws ClassNotFoundException {
        return Stream.of(Class.forName(enumName).getEnumConstants())
                .map(Object::toString)
                .toList();
    }
}
