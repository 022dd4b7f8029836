package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LogonDecoder;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FrozenReleaseTest {
    @Test
    void everyEarlierFormatVersionHasARelease() {
        assertThat(LogonDecoder.SCHEMA_VERSION).isEqualTo(Snapshots.STATE_VERSION);
        for (int version = 1; version < Snapshots.STATE_VERSION; version++) {
            assertThat(FrozenRelease.findRelease(version)).isPresent();
        }
        assertThat(FrozenRelease.findRelease(Snapshots.STATE_VERSION)).isEmpty();
    }

    /** {@link InterfaceAdapter} would skip a method whose name or parameters have changed. */
    @ParameterizedTest
    @EnumSource
    void currentInterfacesKeepEveryMethodThatAReplayNeeds(FrozenRelease release) {
        assertThat(listSignatures(release.loadClass("replication.Outbox"))).isSubsetOf(listSignatures(Outbox.class));
        assertThat(listSignatures(release.loadClass("replication.StateMachine")))
                .filteredOn(signature -> !signature.startsWith("previewInput"))
                .isSubsetOf(listSignatures(StateMachine.class));
    }

    /** The limits of a backlog are part of a log's meaning, and no fixture is large enough to reach them. */
    @Test
    void frozenStateMachineObservesTheBacklogLimitsOfItsRelease() {
        var expected = new io.tidemark.frozen.v020.replication.channel.ChannelState(1);
        var actual = InterfaceAdapter.createProxy(
                io.tidemark.frozen.v020.replication.Outbox.class, new ChannelState(1), Outbox.class);
        var message = new UnsafeBuffer(new byte[1_000]);
        while (!expected.isFull(0)) {
            expected.send(0, message, 0, message.capacity());
            actual.send(0, message, 0, message.capacity());
            assertThat(actual.isResponsive(0)).isEqualTo(expected.isResponsive(0));
            assertThat(actual.isFull(0)).isEqualTo(expected.isFull(0));
        }
    }

    private static List<String> listSignatures(Class<?> type) {
        return Stream.of(type.getMethods())
                .map(method -> method.getName() + Arrays.toString(method.getParameterTypes()) + method.getReturnType())
                .toList();
    }
}
