package io.tidemark.frozen.v040.escrow;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;

/** Converts the demand for position limits at an engine of release 0.4.0. */
public final class DemandSection {
    private DemandSection() {}

    /** Drops each limit's own threshold for a report. Returns the length of the section in the format of 0.4.0. */
    public static int writeSnapshot(DemandReporter reporter, DataOutput output) throws IOException {
        output.writeLong(reporter.getReportCount());
        for (long epoch : getField(reporter, "epochsByGateway", long[].class)) {
            output.writeLong(epoch);
        }
        List<?> demands = getField(reporter, "demands", List.class);
        output.writeInt(demands.size());
        var snapshot = new ByteArrayOutputStream();
        for (Object element : demands) {
            var demand = (LimitDemand) element;
            demand.writeSnapshot(new DataOutputStream(snapshot));
            output.writeLong(demand.slice.resource);
            output.write(snapshot.toByteArray(), Integer.BYTES, snapshot.size() - Integer.BYTES);
            snapshot.reset();
        }
        reporter.writeSnapshot(new DataOutputStream(snapshot));
        return snapshot.size();
    }
}
