package io.tidemark.cli.desk.limits;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects the limits of one command line or one row, as users type them. */
final class LimitTexts {
    private static final Set<String> REMOVAL_WORDS = Set.of("none", "unlimited");
    private static final Set<String> TRUE_WORDS = Set.of("true", "yes", "y", "1", "x");
    private static final Set<String> FALSE_WORDS = Set.of("false", "no", "n", "0");
    private static final Pattern PRODUCT_SEPARATOR = Pattern.compile("[\\s\\h,;|]+");

    private final List<Kind> removedKinds = new ArrayList<>();
    private AccountLimit.Values values = AccountLimit.Values.NONE;

    static boolean isRemoval(String text) {
        return REMOVAL_WORDS.contains(text.toLowerCase(Locale.ROOT));
    }

    /** {@code numberParser} parses {@code text} with the kind's scale. An error names {@code label}. */
    void addText(Kind kind, String label, String text, LongSupplier numberParser) {
        if (isRemoval(text)) {
            removedKinds.add(kind);
        } else if (kind == Kind.PRODUCTS) {
            values = values.withProducts(parseProducts(label, text));
        } else if (kind == Kind.CLOSE_ONLY) {
            values = values.withCloseOnly(parseFlag(label, text));
        } else {
            long value = numberParser.getAsLong();
            if (value < 0) {
                throw new InvalidInputException(
                        label + " " + Decimals.quote(text) + " must not be negative; none removes the limit");
            }
            values = values.withLimit(kind, value);
        }
    }

    /** Returns null if no text was added. */
    AccountLimit.@Nullable Update createUpdate(String account, @Nullable String product) {
        boolean setsNothing = values.equals(AccountLimit.Values.NONE);
        return setsNothing && removedKinds.isEmpty()
                ? null
                : new AccountLimit.Update(
                        account, product, setsNothing ? null : values, removedKinds.isEmpty() ? null : removedKinds);
    }

    private static List<String> parseProducts(String label, String text) {
        List<String> products = PRODUCT_SEPARATOR
                .splitAsStream(text)
                .filter(name -> !name.isEmpty())
                .toList();
        if (products.isEmpty()) {
            throw new InvalidInputException(
                    label + " " + Decimals.quote(text) + " names no product; none removes the list");
        }
        products.forEach(name -> Bounds.checkIdentifier(label, name));
        return products;
    }

    private static boolean parseFlag(String label, String text) {
        String word = text.toLowerCase(Locale.ROOT);
        if (!TRUE_WORDS.contains(word) && !FALSE_WORDS.contains(word)) {
            throw new InvalidInputException(label + " " + Decimals.quote(text) + " must be true or false");
        }
        return TRUE_WORDS.contains(word);
    }
}
