package io.tidemark.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.reference.model.Spread;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HedgeVersionTest {
    @Test
    void everyEarlierVersionIsRestoredFromASnapshot() throws IOException {
        ReferenceData opening = ReferenceData.builder()
                .addProduct("P", "0.1", "1", 10, 10)
                .addProduct("Q", "0.1", "2", 10, 10)
                .addSpread("P", 1, "Q", 1, "0.5")
                .build();
        var random = new SplittableRandom(1);
        List<ReferenceData> versions = new ArrayList<>(List.of(opening));
        for (int step = 0; step < 60; step++) {
            versions.add(versions.get(step).apply(drawUpdate(versions.get(step), random)));
        }
        var bytes = new ByteArrayOutputStream();
        ReferenceDataCodec.write(versions.get(versions.size() - 1), opening, new DataOutputStream(bytes));

        ReferenceData latest =
                ReferenceDataCodec.read(opening, new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

        for (int index = 0; index < versions.size(); index++) {
            assertThat(versions.get(index).getHedgeVersion()).isEqualTo(1 + index);
            assertThat(latest.withHedgeVersion(1 + index).getSpreads())
                    .isEqualTo(versions.get(index).getSpreads());
            assertThat(latest.withHedgeVersion(1 + index).getProducts())
                    .isEqualTo(versions.get(index).getProducts());
        }
    }

    private static ReferenceUpdate drawUpdate(ReferenceData data, SplittableRandom random) {
        var spread = new Spread(0, random.nextInt(1, 9), 1, random.nextInt(1, 9), random.nextInt(10_000));
        int count = data.getSpreads().size();
        return switch (count == 0 ? 0 : random.nextInt(5)) {
            case 0, 1 -> new ReferenceUpdate.AddSpread(spread);
            case 2 -> new ReferenceUpdate.SetSpread(random.nextInt(count), spread);
            case 3 -> new ReferenceUpdate.RemoveSpread(random.nextInt(count));
            default -> new ReferenceUpdate.SetCalendarCharge(random.nextBoolean() ? "P" : "Q", random.nextInt(500));
        };
    }
}
