package io.tidemark.control;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GrowthLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.reference.ReferenceData;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A {@code LoggedCommand}, with caches of what follows from it. They change no result, so they are not in snapshots. */
public final class ParsedCommand {
    public final String actor;
    public final LedgerRequest.Submit request;
    private final GrowthLimit growthLimit;
    private @Nullable Integer checksum;
    private @Nullable ChangePlan plan;
    private @Nullable ReferenceData plannedData;

    public ParsedCommand(LoggedCommandDecoder command) {
        growthLimit = new GrowthLimit(command.maxReferenceSize(), command.maxAddedRowCount());
        actor = command.actor();
        request = AdminCodec.decodeLoggedRequest(command);
    }

    public int getChecksum() {
        if (checksum == null) {
            checksum = computeChecksum(request.command());
        }
        return checksum;
    }

    /** Plans an addition of accounts in advance, which depends on the reference data alone. */
    public void preparePlan(CommandPlanner planner, ReferenceData current) {
        if (request.command() instanceof Command.AddAccounts) {
            try {
                plan = planner.createPlan(request.command());
                plannedData = current;
            } catch (InvalidInputException error) {
                // The command is rejected when getPlan throws this again.
                plan = null;
            }
        }
    }

    /** Returns the plan, or throws an {@link InvalidInputException} that names the bad field. */
    public ChangePlan getPlan(CommandPlanner planner, ReferenceData current) {
        growthLimit.checkCommand(request.command(), current.computeSize());
        return plan != null && plannedData == current ? plan : planner.createPlan(request.command());
    }

    public static int computeChecksum(Command command) {
        CRC32C checksum = new CRC32C();
        checksum.update(AdminJson.write(command));
        return (int) checksum.getValue();
    }
}
