package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.frozen.v020.margin.LimitPolicy;
import io.tidemark.frozen.v020.margin.csv.ExchangeReader;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder that has used a slice stores it, while its shard may still derive it. A changed slice would create or lose credit. */
class OpeningSliceTest {
    private static final GroupLayout LAYOUT = new GroupLayout(3, 2, 1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void existingClusterKeepsItsOpeningSlices(boolean isOfFirstRelease, @TempDir Path directory) throws IOException {
        ExchangeWriter.write(createExchange(), directory);
        var data = ExchangeReader.read(directory);
        var stored = new io.tidemark.frozen.v020.margin.Exchange(
                data.referenceData(),
                data.positions(),
                isOfFirstRelease ? LimitPolicy.FIRST_RELEASE : LimitPolicy.DEFAULT);
        stored.writeBinaryFile(directory.resolve("exchange.bin"));
        var expected = new io.tidemark.frozen.v020.escrow.OpeningAllocation(
                stored,
                new io.tidemark.frozen.v020.protocol.GroupLayout(3, 2, 1),
                io.tidemark.frozen.v020.escrow.AllocationPolicy.createDefault());

        Exchange exchange = Exchange.readBinaryFile(directory.resolve("exchange.bin"));
        var actual = new OpeningAllocation(exchange, LAYOUT, AllocationPolicy.createDefault());

        for (long resource : listResources(exchange.referenceData())) {
            assertThat(actual.getSettled(resource)).isEqualTo(expected.getSettled(resource));
            assertThat(actual.getCommitted(resource)).isPositive().isEqualTo(expected.getCommitted(resource));
            for (int holder = 0; holder < LAYOUT.gatewayCount() + LAYOUT.engineCount(); holder++) {
                assertThat(actual.getSlice(resource, holder))
                        .as("slice of resource %x at group %d", resource, holder)
                        .isEqualTo(expected.getSlice(resource, holder));
            }
        }
    }

    private static Exchange createExchange() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("X", "0.1", "7", 1_003, 701)
                .addProduct("Y", "0.2", "0", 509, 307)
                .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 10)
                .addContract("X2", "X", 1, "1", "1", "100", "50", "150", "0", 1)
                .addContract("Y1", "Y", 1, "10", "1", "100", "50", "150", "0", 1)
                .addMember("THREE-GATEWAYS", "100003.07")
                .addMember("ONE-GATEWAY", "50021.11")
                .addAccount("A", "THREE-GATEWAYS", 0, "GROUP")
                .addAccount("B", "THREE-GATEWAYS", 1, "GROUP")
                .addAccount("C", "THREE-GATEWAYS", 2, "")
                .addAccount("D", "ONE-GATEWAY", 1, "")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, 0, 3, 0)
                        .add(0, 1, 0, 7)
                        .add(3, 0, 0, 3)
                        .add(3, 1, 7, 0)
                        .build());
    }

    private static List<Long> listResources(ReferenceData referenceData) {
        List<Long> resources = new ArrayList<>(List.of(ResourceIds.getFunds(0), ResourceIds.getFunds(1)));
        for (int product = 0; product < referenceData.getProductCount(); product++) {
            for (boolean isLong : List.of(true, false)) {
                resources.add(ResourceIds.getMemberLimit(0, product, isLong));
                resources.add(ResourceIds.getMemberLimit(1, product, isLong));
                resources.add(ResourceIds.getGroupLimit(0, product, isLong));
            }
        }
        return resources;
    }
}
