package io.tidemark.reference.model;

import io.tidemark.protocol.admin.Command;
import java.util.Objects;

/** Converts the rows of an {@code AddListings} command. Throws an {@code InvalidInputException} that names the bad field. Products are indexes. */
public final class ListingRows {
    private ListingRows() {}

    public static Product createProduct(Command.NewProduct row) {
        return new Product(
                row.product(),
                row.marginRate(),
                row.calendarCharge(),
                row.memberLimit(),
                row.groupLimit(),
                Objects.requireNonNullElse(row.maxOrderQuantity(), Bounds.MAX_ORDER_QUANTITY),
                Objects.requireNonNullElse(row.lead(), Product.NO_LEAD),
                Objects.requireNonNullElse(row.markVolume(), Product.DEFAULT_MARK_VOLUME));
    }

    public static Contract createContract(Command.NewContract row, int product) {
        return new Contract(
                row.contract(),
                product,
                row.engine(),
                row.multiplier(),
                row.tickSize(),
                row.settlementPrice(),
                row.lowerLimit(),
                row.upperLimit(),
                row.minMargin(),
                row.weight());
    }

    public static Spread createSpread(Command.NewSpread row, int productA, int productB) {
        return new Spread(productA, row.ratioA(), productB, row.ratioB(), row.creditRate());
    }
}
