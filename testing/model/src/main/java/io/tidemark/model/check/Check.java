package io.tidemark.model.check;

import io.tidemark.model.search.Model;
import io.tidemark.model.search.Outcome;
import io.tidemark.model.search.Search;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One search and its expected result.
 *
 * @param isQuick whether it is small enough for every build
 * @param expectedViolation null if every property must hold
 */
public record Check(
        String name,
        boolean isQuick,
        Supplier<Model> modelFactory,
        @Nullable Property expectedViolation) {
    /** Returns a name such as {@code protocol/without-await-barriers}. */
    public static String formatName(String prefix, Enum<?> constant) {
        return prefix + constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public Outcome runSearch() {
        Model model = modelFactory.get();
        if (expectedViolation != null) {
            model.retainAssertions(expectedViolation);
        }
        return Search.checkModel(model);
    }

    @Override
    public String toString() {
        return name;
    }
}
