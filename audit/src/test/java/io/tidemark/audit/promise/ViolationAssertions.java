package io.tidemark.audit.promise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** Assertions on planted violations. */
public final class ViolationAssertions {
    private ViolationAssertions() {}

    public static void assertViolation(AuditedPromise expectedPromise, String expectedEvidence, Runnable action) {
        assertThatThrownBy(action::run)
                .hasMessageContaining(expectedEvidence)
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getPromise()).isEqualTo(expectedPromise));
    }
}
