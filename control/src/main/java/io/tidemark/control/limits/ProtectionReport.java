package io.tidemark.control.limits;

import io.tidemark.protocol.admin.ExchangeInfo.ProtectionInfo;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.limits.OrderProtections.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Responds to {@code ListProtections} at shard 0. It changes no state. */
public record ProtectionReport(ReferenceData data, OrderProtections protections) {
    public List<ProtectionInfo> listRows(@Nullable String member) {
        int selectedMember = member == null ? ReferenceData.NOT_FOUND : data.requireMember(member);
        Stream<ProtectionInfo> products = IntStream.concat(
                        protections.streamSubjects(Kind.PRICE_BAND), protections.streamSubjects(Kind.MAX_ORDER_VALUE))
                .distinct()
                .sorted()
                .mapToObj(product -> new ProtectionInfo(
                        data.getProduct(product).name(),
                        findLimit(Kind.PRICE_BAND, product),
                        findLimit(Kind.MAX_ORDER_VALUE, product),
                        null,
                        null));
        Stream<ProtectionInfo> members = protections
                .streamSubjects(Kind.RATE_LIMIT)
                .filter(index -> member == null || index == selectedMember)
                .mapToObj(index -> new ProtectionInfo(
                        null, null, null, data.getMember(index).name(), findLimit(Kind.RATE_LIMIT, index)));
        return Stream.concat(products, members).toList();
    }

    private @Nullable Long findLimit(Kind kind, int subject) {
        long limit = protections.getLimit(kind, subject);
        return limit == LimitTable.NO_LIMIT ? null : limit;
    }
}
