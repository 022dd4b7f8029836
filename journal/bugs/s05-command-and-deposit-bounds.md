# S5: waiting settings blocked a halt, and a valid deposit was refused

**Suspected by** a model that read the code. **Both reproduced and fixed.**

- With an engine stopped, 1,000 settings were in progress, and a halt was rejected because it shared their bound. Halts now have their own
  (`CommandCapacityTest.settingsThatWaitForAStoppedEngineLeaveRoomForAHalt`).
- A deposit of 6 * 10^14 was refused after an equal one had been withdrawn, because the day's deposits had the bound of the cash. They now have that of a statement's figures, 10^16, which the manual states
  (`TransferTest.withdrawnDepositsLeaveRoomForFurtherOnes`).
