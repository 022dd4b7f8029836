package io.tidemark.cli.desk;

import io.tidemark.cli.desk.correction.PositionCommands;
import io.tidemark.cli.desk.correction.SpreadCommands;
import io.tidemark.cli.desk.limits.AccountLimitCommands;
import io.tidemark.cli.desk.limits.ProtectionCommands;
import io.tidemark.cli.desk.usage.UsageCommands;
import io.tidemark.cli.desk.user.MemberTokenCommand;
import io.tidemark.cli.desk.user.UserCommands;
import io.tidemark.cli.trail.OrderHistoryCommand;
import picocli.CommandLine.Command;

/** The parent of the risk desk's commands. */
@Command(
        name = "desk",
        description = "Run the trading day: funds, marks, limits, the kill switch and settlement.",
        subcommands = {
            TransferCommand.Deposit.class,
            TransferCommand.Withdraw.class,
            ControlCommands.SetMark.class,
            MarkCommands.ConfirmMarks.class,
            MarkCommands.SetLead.class,
            MarkCommands.SetMarkVolume.class,
            MarkCommands.SetMarkSource.class,
            MarkCommands.SendFeedMarks.class,
            ControlCommands.SetMarginRate.class,
            ControlCommands.SetPositionLimit.class,
            ControlCommands.SetMaxOrderSize.class,
            AccountLimitCommands.SetAccountLimit.class,
            AccountLimitCommands.ImportAccountLimits.class,
            ProtectionCommands.SetPriceBand.class,
            ProtectionCommands.SetMaxOrderValue.class,
            ProtectionCommands.SetRateLimit.class,
            ListingCommands.SetPriceLimits.class,
            ListingCommands.Halt.class,
            ListingCommands.Resume.class,
            ControlCommands.SetKillSwitch.class,
            CancelAllCommand.class,
            ControlCommands.SetCloseExemption.class,
            PositionCommands.Liquidate.class,
            PositionCommands.BustTrade.class,
            PositionCommands.EnterTrade.class,
            PositionCommands.TransferPosition.class,
            PositionCommands.SetGroup.class,
            MemberTokenCommand.AddMember.class,
            MemberTokenCommand.ReplaceToken.class,
            UserCommands.AddUser.class,
            UserCommands.ChangeUser.class,
            UserCommands.ReplaceUserToken.class,
            UserCommands.RemoveUser.class,
            AccountCommands.AddAccount.class,
            AccountCommands.AddAccounts.class,
            AccountCommands.MoveAccount.class,
            AddListingCommands.AddProduct.class,
            AddListingCommands.AddContract.class,
            SpreadCommands.AddSpread.class,
            SpreadCommands.SetSpread.class,
            SpreadCommands.RemoveSpread.class,
            SpreadCommands.SetCalendarCharge.class,
            AddListingCommands.AddListings.class,
            SettlementCommands.Settle.class,
            SettlementCommands.ReleaseGains.class,
            SettlementCommands.PrintStatements.class,
            OrderHistoryCommand.class,
            ArchiveCommand.ListFills.class,
            ArchiveCommand.ListTransfers.class,
            ArchiveCommand.ListAccountProfits.class,
            ArchiveCommand.ListSettledPositions.class,
            ReportCommands.ShowCredit.class,
            ReportCommands.ListAccounts.class,
            UserCommands.ListUsers.class,
            ReportCommands.ListPositions.class,
            ReportCommands.ListOrders.class,
            ReportCommands.ListLimits.class,
            AccountLimitCommands.ListAccountLimits.class,
            ProtectionCommands.ListProtections.class,
            UsageCommands.ListUsage.class,
            UsageCommands.ListWarnings.class,
            UsageCommands.PreviewOrder.class,
            ReportCommands.ListKillSwitches.class,
            ReportCommands.ListProducts.class,
            ReportCommands.ListContracts.class,
            MarkCommands.ListLeads.class,
            SpreadCommands.ListSpreads.class,
            ReportCommands.ListChanges.class,
            ReportCommands.PrintConsoleUrl.class
        })
public final class DeskCommand {}
