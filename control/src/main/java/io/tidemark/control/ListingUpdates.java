package io.tidemark.control;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.ListingRows;
import io.tidemark.reference.model.Spread;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns the commands that halt, change or list contracts into updates. Throws an {@link InvalidInputException} that names the bad field. */
final class ListingUpdates {
    private ListingUpdates() {}

    static List<ReferenceUpdate> createHalt(Command.SetHalt command) {
        return List.of(
                command.product() == null
                        ? new ReferenceUpdate.SetMarketHalt(command.halted())
                        : new ReferenceUpdate.SetProductHalt(command.product(), command.halted()));
    }

    static List<ReferenceUpdate> createListings(Command.AddListings command, ReferenceData current) {
        List<ReferenceUpdate> updates = new ArrayList<>();
        for (Command.NewProduct row : command.products()) {
            updates.add(checkRow(
                    "product " + Decimals.quote(row.product()),
                    () -> new ReferenceUpdate.AddProduct(ListingRows.createProduct(row))));
        }
        ReferenceData withProducts = current.applyAll(updates);
        for (Command.NewContract row : command.contracts()) {
            Contract contract = checkRow("contract " + Decimals.quote(row.contract()), () -> {
                Bounds.checkRange("engine", row.engine(), 0, current.getEngineCount() - 1L);
                return ListingRows.createContract(row, withProducts.requireProduct(row.product()));
            });
            contract.checkMarginFloor();
            updates.add(new ReferenceUpdate.AddContract(contract));
        }
        Set<List<Integer>> spreadLegs =
                current.getSpreads().stream().map(Spread::listLegs).collect(Collectors.toCollection(HashSet::new));
        for (Command.NewSpread row : command.spreads()) {
            String label = "spread of " + Decimals.quote(row.productA()) + " and " + Decimals.quote(row.productB());
            Spread spread = checkRow(
                    label,
                    () -> ListingRows.createSpread(
                            row,
                            withProducts.requireProduct(row.productA()),
                            withProducts.requireProduct(row.productB())));
            if (!spreadLegs.add(spread.listLegs())) {
                throw new InvalidInputException(label + ": a row with these ratios exists");
            }
            updates.add(new ReferenceUpdate.AddSpread(spread));
        }
        if (updates.isEmpty()) {
            throw new InvalidInputException("one of products, contracts and spreads must not be empty");
        }
        if (command.products().stream().anyMatch(row -> row.lead() != null)) {
            ReferenceData updated = current.applyAll(updates);
            IntStream.range(current.getProductCount(), updated.getProductCount())
                    .forEach(updated::checkLead);
        }
        return updates;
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

    /** Starts the message of an error with {@code label}. */
    private static <T> T checkRow(String label, Supplier<T> converter) {
        try {
            return converter.get();
        } catch (InvalidInputException error) {
            throw new InvalidInputException(label + ": " + error.getMessage(), error);
        }
    }
}
