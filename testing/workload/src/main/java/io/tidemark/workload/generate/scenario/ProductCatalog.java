package io.tidemark.workload.generate.scenario;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.util.List;
import java.util.SplittableRandom;

/** Generates products, contracts and spreads, modelled on the specifications of common futures. */
public final class ProductCatalog {
    /** The front month, a mini contract on the next engine, and two later months. */
    static final int CONTRACTS_PER_PRODUCT = 4;

    /** The settlement price of a contract of {@link #addIsolatedProduct}. */
    public static final long ISOLATED_PRICE = 100 * Prices.ONE;

    public static final long ISOLATED_LOT_MARGIN_CENTS = 100_000;

    private static final List<String> CONTRACT_SUFFIXES = List.of("-H", "-MINI", "-M", "-U");
    private static final int MINI_INDEX = 1;
    static final int FULL_SIZE_WEIGHT = 10;
    private static final int DAILY_LIMIT_PERCENT = 10;
    private static final long MIN_MARGIN_CENTS_PER_WEIGHT = 5_000;

    /** The specification of a product's mini contract. */
    private record Template(String name, String multiplier, String tickSize, String price, String marginRate) {}

    private static final List<Template> TEMPLATES = List.of(
            new Template("INDEX", "5", "0.25", "5000", "0.06"),
            new Template("NOTE", "1000", "0.015625", "110", "0.02"),
            new Template("OIL", "100", "0.01", "75", "0.095"),
            new Template("METAL", "10", "0.1", "2400", "0.055"),
            new Template("FX", "12500", "0.00005", "1.1", "0.0325"),
            new Template("GRAIN", "500", "0.0025", "12", "0.07"));

    private ProductCatalog() {}

    /** Adds the products with unbounded position limits, which {@code Funding} replaces. */
    static void addProducts(ReferenceDataBuilder builder, WorkloadOptions options, SplittableRandom random) {
        for (int product = 0; product < options.productCount(); product++) {
            Template template = TEMPLATES.get(product % TEMPLATES.size());
            builder.addProduct(
                    getName(product),
                    template.marginRate(),
                    "25",
                    Bounds.MAX_POSITION_LIMIT,
                    Bounds.MAX_POSITION_LIMIT);
            long tickSize = Prices.parse(template.tickSize());
            long frontTicks = Prices.parse(template.price()) / tickSize * random.nextInt(80, 121) / 100;
            for (int index = 0; index < CONTRACTS_PER_PRODUCT; index++) {
                int weight = index == MINI_INDEX ? 1 : FULL_SIZE_WEIGHT;
                int engine = (index == MINI_INDEX ? product + 1 : product) % options.engineCount();
                long ticks = frontTicks + frontTicks * Math.max(0, index - MINI_INDEX) / 200;
                long limitTicks = ticks * DAILY_LIMIT_PERCENT / 100;
                builder.addContract(new Contract(
                        getName(product) + CONTRACT_SUFFIXES.get(index),
                        product,
                        engine,
                        Prices.parse(template.multiplier()) * weight,
                        tickSize,
                        ticks * tickSize,
                        (ticks - limitTicks) * tickSize,
                        (ticks + limitTicks) * tickSize,
                        MIN_MARGIN_CENTS_PER_WEIGHT * weight,
                        weight));
            }
        }
        if (options.hasSpreads()) {
            addSpreads(builder, options);
        }
    }

    private static void addSpreads(ReferenceDataBuilder builder, WorkloadOptions options) {
        for (int product = TEMPLATES.size(); product < options.productCount(); product++) {
            builder.addSpread(getName(product - TEMPLATES.size()), 1, getName(product), 1, "0.7");
        }
        for (int product = 1; product < options.productCount(); product += options.hedgesMarketMakers() ? 1 : 2) {
            builder.addSpread(getName(product - 1), 3, getName(product), 2, "0.35");
        }
    }

    /** Adds a product with one contract of the same name, which only a scenario's scripted orders use. */
    public static void addIsolatedProduct(ReferenceDataBuilder builder, String name, int engine) {
        builder.addProduct(name, "0.1", "0", 1_000_000, 1_000_000)
                .addContract(name, name, engine, "100", "0.01", Prices.format(ISOLATED_PRICE), "90", "110", "0", 1);
    }

    private static String getName(int product) {
        return TEMPLATES.get(product % TEMPLATES.size()).name() + (product / TEMPLATES.size() + 1);
    }
}
