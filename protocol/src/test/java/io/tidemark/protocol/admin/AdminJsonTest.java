package io.tidemark.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class AdminJsonTest {
    private static final String LIBRARY_TERMS = "`|Feature|Coercion|java[.]|io[.]tidemark";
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
                .hasMessageContaining(expectedField)
                .message()
                .doesNotContainPattern(LIBRARY_TERMS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true    | null                  | engaged: must be true or false
            :1      | :1.5                  | count: must be an integer
            :1      | :99999999999999999999 | count: the number is out of range
            :1      | :NaN                  | invalid JSON
            :1      | :1 /* one */          | invalid JSON
            'M1'    | []                    | name: must be a string
            'group' | 'desk'                | scope: must be one of member, group, account
            '5.00'  | '5.00','price':1      | price: unknown field
            'count' | 'cuont'               | count: must be an integer
            }       | ""                    | invalid JSON
            {       | [{                    | body: must be one JSON object
            """)
    void errorSaysWhatIsExpectedInTermsOfJson(String validText, String invalidText, String expectedMessage) {
        assertThatThrownBy(() -> readBody(VALID_BODY.replace(validText, invalidText)))
                .hasMessageContaining(expectedMessage)
                .message()
                .doesNotContainPattern(LIBRARY_TERMS);
    }

    private static Body readBody(String json) {
        return AdminJson.read(json.replace('\'', '"').getBytes(UTF_8), Body.class);
    }
}
