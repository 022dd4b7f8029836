package io.tidemark.client.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.SettlementEffect;
import io.tidemark.protocol.admin.Statement;
import java.lang.annotation.Annotation;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalAccessorTest {
    private static final long FIRST_VALUE = 1_234_567_891L;
    private static final Map<Class<? extends Annotation>, Integer> SCALES =
            Map.of(FixedPoint.Cents.class, 2, FixedPoint.Rate.class, 4, FixedPoint.Price.class, 9);

    @ParameterizedTest
    @ValueSource(
            classes = {
                MemberFigures.class,
                MemberCredit.class,
                MemberCredit.Holding.class,
                GatewayQuery.OpenOrder.class,
                ExchangeInfo.ProductInfo.class,
                ExchangeInfo.ContractInfo.class,
                Statement.class,
                Statement.Line.class,
                SettlementEffect.class,
                ArchiveQuery.Fill.class,
                ArchiveQuery.Transfer.class,
                ArchiveQuery.AccountProfit.class,
                ArchiveQuery.SettledPosition.class
            })
    void everyFixedPointComponentHasAnAccessorThatJsonOmits(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = IntStream.range(0, components.length)
                .mapToObj(index -> components[index].getType() == long.class
                        ? (Object) (FIRST_VALUE + index)
                        : components[index].getType() == int.class
                                ? (Object) index
                                : components[index].getType() == boolean.class ? (Object) false : null)
                .toArray();
        Object row = type.getConstructor(
                        Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                .newInstance(values);

        int accessorCount = 0;
        for (int index = 0; index < components.length; index++) {
            String name = components[index].getName();
            for (var scale : SCALES.entrySet()) {
                if (components[index].getAccessor().isAnnotationPresent(scale.getKey())) {
                    String accessor = "decimal" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
                    assertThat((BigDecimal) type.getMethod(accessor).invoke(row))
                            .as(accessor)
                            .isEqualByComparingTo(BigDecimal.valueOf(FIRST_VALUE + index, scale.getValue()));
                    accessorCount++;
                }
            }
        }
        assertThat(accessorCount).isPositive();
        assertThat(new String(AdminJson.write(row), UTF_8)).doesNotContain("decimal");
    }
}
