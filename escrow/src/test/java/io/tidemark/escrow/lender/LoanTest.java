package io.tidemark.escrow.lender;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoanTest {
    @Test
    void returnFromBeforeARecallDoesNotAnswerItWhenTheCountWraps() {
        var loan = new Loan(/* holder= */ 0, /* epoch= */ 0);
        loan.allocationNumber = Integer.MAX_VALUE;
        loan.awaitedNumber = loan.allocationNumber + 1;
        loan.recordAllocation(/* amount= */ 0, /* newAllowance= */ 0, /* isTrim= */ false, /* nowNs= */ 0);

        loan.recordReturn(/* amount= */ 0, /* keptAllowance= */ 0, Integer.MAX_VALUE, /* nowNs= */ 0);
        assertThat(loan.awaitedNumber).isNotZero();

        loan.recordReturn(/* amount= */ 0, /* keptAllowance= */ 0, Integer.MIN_VALUE, /* nowNs= */ 0);
        assertThat(loan.awaitedNumber).isZero();
        assertThat(loan.isReturnDue()).isFalse();
    }
}
