package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the fixtures' logs without starting a node. */
class FrozenReplayTest {
    private static final int CONVERSION_INTERVAL = 7;
    private static final GatewayListener NO_EVENTS = (position, member, buffer, offset, length) -> {};

    static Stream<Path> listFixtures() throws IOException {
        return Stream.concat(
                Fixtures.listFixtures(Fixtures.DIRECTORY).stream(),
                Fixtures.listFixtures(Fixtures.LOADED_DIRECTORY).stream());
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void replayGivesTheBytesThatTheReleaseComputed(Path fixture, @TempDir Path directory) throws IOException {
        Topology topology =
                Fixtures.unpackCluster(fixture, directory.resolve("data")).topology();

        assertThat(new FixtureReplay(topology).computeHashes())
                .containsExactlyElementsOf(Files.readAllLines(Fixtures.getHashFile(fixture)));
    }

    /** A cluster can crash behind any entry, and a replica can restart from a snapshot right after the upgrade. */
    @ParameterizedTest
    @MethodSource("listFixtures")
    void stateInTheMiddleOfALogConvertsAndSurvivesASnapshot(Path fixture, @TempDir Path directory) throws IOException {
        Topology topology =
                Fixtures.unpackCluster(fixture, directory.resolve("data")).topology();
        var replay = new FixtureReplay(topology);
        for (ReplicaDefinition replica : topology.nodes()) {
            replay.replayLog(replica, NO_EVENTS, (index, state) -> {
                if (index % CONVERSION_INTERVAL != 0) {
                    return;
                }
                ChannelState channels = state.getChannels();
                long backlogBytes = channels.getBacklogBytes();
                byte[] converted = writeSnapshot(state.copyPredecessor());
                assertThat(channels.getBacklogBytes())
                        .as("a conversion sends nothing")
                        .isEqualTo(backlogBytes);

                StateMachine restored = replay.createStateMachine(replica.getGroup(), channels, NO_EVENTS);
                restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(converted)));
                assertThat(writeSnapshot(restored))
                        .as("%s at entry %d", replica.name(), index)
                        .isEqualTo(converted);
            });
        }
    }

    /** A release that the upgrade only passes through applies no entry, so it cannot start this. */
    @ParameterizedTest
    @CsvSource({"0.1.0.zip", "0.2.0.zip", "0.3.0.zip"})
    void engineAsksForTheOpenInterestAfterAnUpgrade(String fixtureName, @TempDir Path directory) throws IOException {
        Topology topology = Fixtures.unpackCluster(Fixtures.DIRECTORY.resolve(fixtureName), directory.resolve("data"))
                .topology();
        ReplicaDefinition engine = topology.nodes().stream()
                .filter(replica -> replica.getGroup() == topology.layout().getEngineGroup(0))
                .findFirst()
                .orElseThrow();
        var state = new FixtureReplay(topology).replayLog(engine, NO_EVENTS, (index, replayed) -> {});
        state.upgradeState();
        long backlogBytes = state.getChannels().getBacklogBytes();

        state.getStateMachine().beginEntry(state.getLogTimeNs(), 0);

        assertThat(state.getChannels().getBacklogBytes()).isGreaterThan(backlogBytes);
    }

    private static byte[] writeSnapshot(StateMachine stateMachine) throws IOException {
        var bytes = new ByteArrayOutputStream();
        stateMachine.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
