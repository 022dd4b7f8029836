package io.tidemark.reference.csv;

import io.tidemark.protocol.Codes;
import java.nio.file.Path;
import java.util.List;

/** The files of an exchange directory and their required columns. */
public enum ExchangeFile {
    PRODUCTS("product,margin_rate,calendar_charge,member_limit,group_limit"),
    CONTRACTS(
            "contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight"),
    MEMBERS("member,equity"),
    ACCOUNTS("account,member,gateway,group"),
    POSITIONS("account,contract,long,short"),
    LIMITS("scope,id,product,limit"),
    SPREADS("product_a,ratio_a,product_b,ratio_b,credit_rate");

    // The optional columns of PRODUCTS.
    public static final String MAX_ORDER_QUANTITY = "max_order_quantity";
    public static final String LEAD = "lead";
    public static final String MARK_VOLUME = "mark_volume";

    private final String header;

    ExchangeFile(String header) {
        this.header = header;
    }

    public List<String> getColumns() {
        return List.of(header.split(","));
    }

    public Path getPath(Path directory) {
        return directory.resolve(Codes.getCode(this) + ".csv");
    }

    public boolean isOptional() {
        return this == POSITIONS || this == LIMITS || this == SPREADS;
    }
}
