package io.tidemark.server.budget;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDescriptorBudgetTest {
    @Test
    void nodeOfFullSizeAcceptsTheDefaultLimitAndRefusesALowerOne(@TempDir Path directory) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3);
        ProcessConfig process = topology.processes().get(0);

        assertThatCode(() -> FileDescriptorBudget.checkLimit(topology, process, 4_096))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> FileDescriptorBudget.checkLimit(topology, process, 1_024))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(process.name(), "open files, but has 1024", "LimitNOFILE");
    }
}
