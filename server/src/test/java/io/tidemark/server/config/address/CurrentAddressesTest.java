package io.tidemark.server.config.address;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CurrentAddressesTest {
    private static final String OLD_HOST = "host0.example";
    private static final String NEW_HOST = "new.example";

    @ParameterizedTest
    @CsvSource({"true, false, false", "true, true, false", "false, false, false", "false, true, true"})
    void editedAddressIsAnnouncedOnlyOnceTheReplicaHasMoved(
            boolean isOldReachable, boolean isNewReachable, boolean isMoveExpected, @TempDir Path directory)
            throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, new GroupLayout(1, 1, 1), 3, null);
        var addresses = new CurrentAddresses(Topology.read(file));
        List<Endpoint> original = readAddresses(file);
        Files.writeString(file, Files.readString(file).replace(OLD_HOST, NEW_HOST));
        List<Endpoint> edited = readAddresses(file);
        assertThat(edited).isNotEqualTo(original);

        addresses.refreshAddresses(
                address -> address.host().equals(NEW_HOST) ? isNewReachable : isOldReachable, Runnable::run);

        assertThat(addresses.listAddresses()).isEqualTo(isMoveExpected ? edited : original);
    }

    @Test
    void addressOfAnotherReplicaIsNotAnnounced(@TempDir Path directory) throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, new GroupLayout(1, 1, 1), 3, null);
        var addresses = new CurrentAddresses(Topology.read(file));
        List<Endpoint> original = readAddresses(file);
        Endpoint first = original.get(0);
        Endpoint second = original.get(1);
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceFirst(second.host(), NEW_HOST)
                        .replaceFirst(first.host(), second.host())
                        .replaceFirst("\\bport = " + first.port(), "port = " + second.port()));
        assertThat(readAddresses(file).get(0)).isEqualTo(second);

        addresses.refreshAddresses(second::equals, Runnable::run);

        assertThat(addresses.listAddresses()).isEqualTo(original);
    }

    private static List<Endpoint> readAddresses(Path file) {
        return Topology.read(file).nodes().stream()
                .map(ReplicaDefinition::address)
                .toList();
    }
}
