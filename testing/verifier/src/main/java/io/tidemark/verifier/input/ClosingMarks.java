package io.tidemark.verifier.input;

import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Product;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The marks at the end of a history. Marks follow polls that a history does not show, so it needs operators' marks behind its last orders. */
public final class ClosingMarks {
    private final Map<Contract, CsvRow> lastOperatorMarks = new HashMap<>();
    private final Map<Product, Long> lastActivityTimesUs = new HashMap<>();

    /** The products with an order or an operator's mark at another price than the settlement price. */
    private final Set<Product> movedProducts = new HashSet<>();

    /** Adds an accepted order, a replace or a fill. */
    public void addActivity(Contract contract, CsvRow event) {
        lastActivityTimesUs.merge(contract.product(), event.getLong("time_us"), Math::max);
        addPrice(contract, event);
    }

    public void addOperatorMark(Contract contract, CsvRow request) {
        lastOperatorMarks.put(contract, request);
        addPrice(contract, request);
    }

    public Optional<BigDecimal> findMark(Contract contract) {
        CsvRow mark = lastOperatorMarks.get(contract);
        Long lastActivityUs = lastActivityTimesUs.get(contract.product());
        if (mark != null && (lastActivityUs == null || lastActivityUs < mark.getLong("time_us"))) {
            return mark.findDecimal("price");
        }
        return lastActivityUs == null || !movedProducts.contains(contract.product())
                ? Optional.of(contract.settlementPrice())
                : Optional.empty();
    }

    private void addPrice(Contract contract, CsvRow row) {
        row.findDecimal("price")
                .filter(price -> price.compareTo(contract.settlementPrice()) != 0)
                .ifPresent(price -> movedProducts.add(contract.product()));
    }
}
