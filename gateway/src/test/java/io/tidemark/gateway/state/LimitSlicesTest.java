package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.GatewayFixture;
import org.junit.jupiter.api.Test;

class LimitSlicesTest extends GatewayFixture {
    @Test
    void ownersWhoseRowsOverlapGetTheirOwnSlices() {
        placeOrder(GROUP_ACCOUNT, 1, 1, 100);
        Holder holder = gateway.getHolder();
        var limits = new LimitSlices(holder, /* settings= */ null, LimitSlices.MAX_LENGTH / 2);
        var member = new GatewayMember(MEMBER, 0, limits.addRow(), /* engineCount= */ 1, holder);
        var account = new AccountState(GROUP_ACCOUNT, member);
        account.groupLimitRow = limits.addRow();
        assertThat(limits.toIndex(member.limitRow, 0, true)).isEqualTo(limits.toIndex(account.groupLimitRow, 0, true));

        for (int repetition = 0; repetition < 2; repetition++) {
            assertThat(limits.getMemberSlice(account, 0, true))
                    .isSameAs(holder.getSlice(ResourceIds.getMemberLimit(MEMBER, 0, true)));
            assertThat(limits.getGroupSlice(account, 0, true))
                    .isSameAs(holder.getSlice(ResourceIds.getGroupLimit(0, 0, true)));
        }
    }
}
