package io.tidemark.cli.desk.limits;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.model.Bounds;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file of account limits. Only the column {@code account} is required, and an empty field keeps its limit. */
final class AccountLimitFile {
    private static final List<String> COLUMNS = Stream.concat(
                    Stream.of("account", "product"), Stream.of(Kind.values()).map(Codes::getCode))
            .toList();

    /** Other columns are ignored, unless their name suggests a limit that would then be missing. */
    private static final Pattern LIMIT_LIKE_NAME =
            Pattern.compile("max|limit|cred|clos|prod|long|short|q(uanti)?ty|contract|symbol|match");

    private static final int MAX_ROW_COUNT = 1_000_000;

    private AccountLimitFile() {}

    static List<AccountLimit.Update> readUpdates(Path file) {
        List<AccountLimit.Update> updates = new ArrayList<>();
        CsvReader.read(file, List.of("account"), csv -> {
            for (String name : csv.getColumnNames()) {
                if (!COLUMNS.contains(name) && LIMIT_LIKE_NAME.matcher(name).find()) {
                    throw new InvalidInputException(file + ": unknown column " + Decimals.quote(name)
                            + "; the columns are " + String.join(", ", COLUMNS));
                }
            }
            Map<String, CsvReader.Column> columns =
                    COLUMNS.stream().collect(Collectors.toMap(name -> name, csv::getColumn));
            csv.forEachRow(() -> {
                Optional.ofNullable(readRow(name -> Objects.requireNonNull(columns.get(name))))
                        .ifPresent(updates::add);
                Bounds.checkRange("the row count", updates.size(), 0, MAX_ROW_COUNT);
            });
        });
        if (updates.isEmpty()) {
            throw new InvalidInputException(
                    file + ": no row sets a limit; the columns are " + String.join(", ", COLUMNS));
        }
        return updates;
    }

    private static AccountLimit.@Nullable Update readRow(Function<String, CsvReader.Column> columns) {
        String account = columns.apply("account").getString();
        String product = columns.apply("product").getString();
        Bounds.checkIdentifier("account", account);
        var texts = new LimitTexts();
        for (Kind kind : Kind.values()) {
            String name = Codes.getCode(kind);
            CsvReader.Column column = columns.apply(name);
            if (!column.isEmpty()) {
                texts.addText(kind, name, column.getString(), () -> column.getDecimal(kind.getScale()));
            }
        }
        return texts.createUpdate(account, product.isEmpty() ? null : product);
    }
}
