package io.tidemark.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class AdminJsonTest {
    private static final String VALID_BODY = "{'engaged':true,'count':1,'name':'M1','scope':'group','amount':'5.00'}";

    public record Body(
            boolean engaged,
            long count,
            String name,
            Scope scope,
            @FixedPoint.Cents long amount) {}

    @Test
    void valuesOfTheDeclaredTypesAreRead() {
        assertThat(readBody(VALID_BODY)).isEqualTo(new Body(true, 1, "M1", Scope.GROUP, 500));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            '5.00'  | '5.00','amount':'9.00' | amount
            true    | true,'engaged':false   | engaged
            true    | 0                      | engaged
            true    | 'false'                | engaged
            true    | ''                     | engaged
            true    | null                   | engaged
            :1      | :'1'                   | count
            :1      | :''                    | count
            :1      | :true                  | count
            'M1'    | 1e3                    | name
            'M1'    | 7                      | name
            'M1'    | true                   | name
            'group' | 0                      | scope
            'group' | '0'                    | scope
            }       | }{}                    | body
            """)
    void repeatedKeyOrValueOfAnotherTypeIsRefused(String validText, String invalidText, String expectedField) {
        assertThatThrownBy(() -> readBody(VALID_BODY.replace(validText, invalidText)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedField);
    }

    private static Body readBody(String json) {
        return AdminJson.read(json.replace('\'', '"').getBytes(UTF_8), Body.class);
    }
}
