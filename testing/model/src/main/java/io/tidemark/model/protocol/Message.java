package io.tidemark.model.protocol;

/** The messages of cluster-protocol.xml that affect credit or admission, reduced to the fields that do. */
sealed interface Message {
    record PlaceOrder(int orderKey, int epoch, boolean isClose, Terms terms) implements Message {}

    record AmendOrder(int orderKey, Terms terms) implements Message {}

    /** Always for one lot. */
    record OrderFilled(int orderKey, int frozenAmount) implements Message {}

    record OrderAdmitted(int orderKey) implements Message {}

    record LotsReserved(ReservationModel.Reservation reservation) implements Message {}

    record ReservationRelease(ReservationModel.Reservation reservation) implements Message {}

    record OrderRemoved(int orderKey) implements Message {}

    record OrderAmended(int orderKey, boolean isApplied) implements Message {}

    /** Always for one lot. */
    record FillReport(int epoch, boolean isClose, int frozenAmount, boolean isEngineLot) implements Message {}

    record CreditReturn(int epoch, int amount) implements Message {}

    record Allocation(int epoch, int amount) implements Message {}

    /** Always of one lot. */
    record EngineReturn() implements Message {}

    record LeaseRequest(int epoch) implements Message {}

    record LeaseGrant(int epoch) implements Message {}

    record Change() implements Message {}

    record ChangeAck() implements Message {}

    record Fence(int epoch) implements Message {}

    record Barrier(int engine, int epoch) implements Message {}

    record EpochFenced(int epoch) implements Message {}
}
