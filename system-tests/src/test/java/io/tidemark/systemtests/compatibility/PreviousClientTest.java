package io.tidemark.systemtests.compatibility;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.frozen.v020.client.core.ClientCore;
import io.tidemark.frozen.v020.client.core.CoreListener;
import io.tidemark.frozen.v020.client.core.NodeProbe;
import io.tidemark.frozen.v020.client.core.SessionOptions;
import io.tidemark.frozen.v020.protocol.wire.AccountEventDecoder;
import io.tidemark.frozen.v020.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.systemtests.TestCluster;
import io.tidemark.upgrade.FrozenRelease;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The Java client of each earlier release, from its frozen classes, against a cluster of this build. */
class PreviousClientTest {
    @ParameterizedTest
    @EnumSource
    void clientTradesAndRunsEveryQuery(FrozenRelease release, @TempDir Path workDirectory) throws Throwable {
        try (var cluster = TestCluster.start(workDirectory, FixtureRecorder.EXCHANGE, "--nodes=3")) {
            loadProgram(release).accept(cluster);
        }
    }

    /** A released client's decoder throws on an unknown value, so a node would have to translate a new one for it. */
    @ParameterizedTest
    @EnumSource
    void clientKnowsEveryEnumValueThatANodeSends(FrozenRelease release) throws Exception {
        for (String name :
                List.of("wire.EventType", "wire.Reason", "wire.Effect", "wire.ErrorCode", "admin.Change$Status")) {
            // ClientProgramV010 checks the translation of HALTED.
            assertThat(listConstants("io.tidemark.protocol." + name))
                    .filteredOn(constant -> !constant.equals("HALTED"))
                    .isSubsetOf(listConstants("io.tidemark.frozen.v" + release.getDigits() + ".protocol." + name));
        }
    }

    @Test
    @ExpectedToFail(
            value = "B49: the clients of 0.1.0 and 0.2.0 never reload the contracts",
            withExceptions = AssertionError.class)
    void clientOfRelease020OutlivesAnEventInANewContract(@TempDir Path workDirectory) throws Exception {
        try (var cluster = TestCluster.start(workDirectory, FixtureRecorder.EXCHANGE, "--nodes=3")) {
            ClientConfig config = cluster.createMemberConfig("BUYER");
            var delivery = new CompletableFuture<Object>();
            try (var observer = io.tidemark.frozen.v020.client.MemberClient.connect(
                            io.tidemark.frozen.v020.client.core.ClientConfig.create(
                                    config.seeds().get(0).toString(),
                                    config.tokens().get(0)),
                            delivery::complete);
                    var trader = MemberClient.connect(config, event -> {})) {
                cluster.runCommand("desk", "add-contract", "X2", 100, 50, 150, "--like", "X1")
                        .assertSuccess();
                trader.placeOrder(Order.createLimit("B", 1, "X2", Side.BUY, 1, BigDecimal.valueOf(90)))
                        .get();

                CompletableFuture.anyOf(delivery, observer.getTermination())
                        .handle((result, error) -> true)
                        .get();

                assertThat(delivery).isCompleted();
            }
        }
    }

    /** A node cannot tell this client from a {@code MemberClient}, so it may not rewrite such an event for either. */
    @Test
    void coreOfRelease020GetsTheIndexOfANewContract(@TempDir Path workDirectory) throws Exception {
        try (var cluster = TestCluster.start(workDirectory, FixtureRecorder.EXCHANGE, "--nodes=3")) {
            ClientConfig config = cluster.createMemberConfig("BUYER");
            var oldConfig = io.tidemark.frozen.v020.client.core.ClientConfig.create(
                    config.seeds().get(0).toString(), config.tokens().get(0));
            var directory = NodeProbe.fetchDirectory(oldConfig);
            var account = directory.findAccount("B");
            var recorder = new IndexRecorder();
            try (var core = new ClientCore(group -> oldConfig, SessionOptions.TRADING, directory, recorder);
                    var trader = MemberClient.connect(config, event -> {})) {
                core.openSession(account.gateway());
                TestCluster.waitUntil("the session is open", () -> {
                    core.flush();
                    core.poll(10);
                    return core.isSessionOpen(account.gateway());
                });
                cluster.runCommand("desk", "add-contract", "X2", 100, 50, 150, "--like", "X1")
                        .assertSuccess();
                trader.placeOrder(Order.createLimit("B", 1, "X2", Side.BUY, 1, BigDecimal.valueOf(90)))
                        .get();
                TestCluster.waitUntil("the event arrives", () -> {
                    core.poll(10);
                    return !recorder.indexes.isEmpty();
                });
            }

            assertThat(recorder.indexes)
                    .containsExactly(account.index(), directory.getContracts().size());
        }
    }

    /** Records the account and the contract of each event. */
    private static final class IndexRecorder implements CoreListener {
        final List<Integer> indexes = new ArrayList<>();

        @Override
        public void onEvent(int gateway, long requestId, AccountEventDecoder event) {
            indexes.addAll(List.of(event.account(), event.contract()));
        }

        @Override
        public void onRequestResult(int group, long requestId, Reason reason) {}

        @Override
        public void onTransferResult(long requestId, Reason reason) {}

        @Override
        public void onResumeGap(int gateway, int accountCount) {}
    }

    private static List<String> listConstants(String enumName) throws ClassNotFoundException {
        return Stream.of(Class.forName(enumName).getEnumConstants())
                .map(Object::toString)
                .toList();
    }

    /** Links {@link ClientProgramV010} to the client of {@code release}, by replacing the names in its class file. */
    @SuppressWarnings("unchecked")
    private static ThrowingConsumer<TestCluster> loadProgram(FrozenRelease release) throws Exception {
        if (release == FrozenRelease.V0_1_0) {
            return new ClientProgramV010();
        }
        try (InputStream classFile = ClientProgramV010.class.getResourceAsStream("ClientProgramV010.class")) {
            String relocated =
                    new String(classFile.readAllBytes(), ISO_8859_1).replaceAll("(?<=[vV])010", release.getDigits());
            Class<?> program = MethodHandles.lookup().defineClass(relocated.getBytes(ISO_8859_1));
            return (ThrowingConsumer<TestCluster>)
                    program.getDeclaredConstructor().newInstance();
        }
    }
}
