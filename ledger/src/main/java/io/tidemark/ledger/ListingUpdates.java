package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Turns the commands that halt, change or list contracts into updates. Throws an {@link InvalidInputException} that names the bad field. */
final class ListingUpdates {
    private ListingUpdates() {}

    static List<ReferenceUpdate> createHalt(Command.SetHalt command) {
        return List.of(
                command.product() == null
                        ? new ReferenceUpdate.SetMarketHalt(command.halted())
                        : new ReferenceUpdate.SetProductHalt(command.product(), command.halted()));
    }

    static List<ReferenceUpdate> createPriceLimits(Command.SetPriceLimits command, ReferenceData current) {
        if (command.limits().isEmpty()) {
            throw new InvalidInputException("limits must not be empty");
        }
        var contracts = new BitSet();
        List<ReferenceUpdate> updates = new ArrayList<>();
        for (Command.PriceLimits row : command.limits()) {
            int contract = current.requireUnexpiredContract(row.contract());
            if (contracts.get(contract)) {
                throw new InvalidInputException("duplicate contract '" + row.contract() + "'");
            }
            contracts.set(contract);
            updates.add(new ReferenceUpdate.SetPriceLimits(row.contract(), row.lowerLimit(), row.upperLimit()));
        }
        ReferenceData updated = current.applyAll(updates);
        contracts.stream().mapToObj(updated::getContract).forEach(Contract::checkMarginFloor);
        return updates;
    }
}
