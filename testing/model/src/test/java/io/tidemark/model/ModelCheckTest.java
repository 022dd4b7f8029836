package io.tidemark.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.model.check.Check;
import io.tidemark.model.check.Property;
import io.tidemark.model.search.Outcome;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ModelCheckTest {
    static Stream<Check> listQuickChecks() {
        return ModelCheck.createChecks().stream().filter(Check::isQuick);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listQuickChecks")
    void propertiesHoldUnlessARuleIsRemoved(Check check) {
        Outcome outcome = check.runSearch();

        assertThat((Object) outcome.violatedProperty())
                .as("the property that %s violates after:%n%s%n", check, String.join("\n", outcome.trace()))
                .isEqualTo(check.expectedViolation());
    }

    @Test
    void everyPropertyHasARemovedRuleThatViolatesIt() {
        assertThat(listQuickChecks().map(Check::expectedViolation)).contains(Property.values());
    }
}
