package mutation

// defect is a change to one file, whose path is relative to internal/.
type defect struct {
	name, path string
	// replacements holds pairs of a text, which must occur in the file, and its replacement.
	replacements []string
	// checks are tried in order, until one reports the defect.
	checks []check
}

const (
	readPath     = "replication/replica/read.go"
	recoveryPath = "replication/replica/recovery.go"
	receiverPath = "replication/replica/receiver.go"
	absencePath  = "replication/replica/absence.go"
	bootPath     = "replication/replica/boot.go"

	gatePath   = "archive/gate.go"
	rulesPath  = "ledger/archiver/rules.go"
	decidePath = "ledger/state/decision/decide.go"
)

var (
	ledgerChecks   = []check{ledgerSimulation}
	archiveChecks  = []check{archiveSimulation}
	disasterChecks = []check{disasterTest}
	// Some of these defects need a schedule that a short simulation does not draw.
	gateChecks        = []check{archiveSimulation, gateTests}
	replicationChecks = []check{replicationSimulation, replicaTests}
	outageChecks      = []check{outageSimulation, replicaTests}
	// The simulation rarely draws the schedules that these defects need.
	scriptedChecks = []check{replicaTests}
)

var defects = []defect{
	{"delegated_key_opened", "ledger/state/decision/open.go", []string{"group.checkKeyOwner(command.Id), ", ""}, []check{growthSimulation}},
	{"stored_key_delegated", "ledger/state/decision/delegation.go", []string{"; found ||", "; found && false ||"}, []check{growthSimulation}},
	{"reveal_before_commit", "ledger/state/decision/round.go", []string{
		"round := study.CommittedRound\n",
		"round := study.CommittedRound\nif group.findUndecidedAttempt(study) != nil { round = &statev1.RoundCommit{} }\n",
	}, ledgerChecks},
	{"reveal_of_uncommitted_attempt", "training/secagg/trustee.go", []string{
		"[]*pomonav1.AttemptID{commit.GetAttempt(), request.GetAttempt()}", "[]*pomonav1.AttemptID{}",
	}, []check{trusteeTests}},
	{
		"follower_stale_read",
		readPath,
		[]string{
			"case !replica.isLeader():",
			"case !replica.isLeader() && replica.HasRecovered() && replica.applier.machine != nil:\ndone(nil)\ncase !replica.isLeader():",
		},
		ledgerChecks,
	},
	{
		"no_recovery_at_start",
		recoveryPath,
		[]string{
			"replica.startRecoveryRound(nil)\n\t} else",
			"replica.startRecoveryRound(nil)\nif replica.checkpoint.Position.Index != 0 { replica.recovery.pathCounter = new(uint64); replica.startEmptyTransfer() }\n} else",
		},
		ledgerChecks,
	},
	{"shard_expires_hold", "ledger/state/budget/reserve.go", []string{
		"key := makeHoldKey(decisionGroup, sequence)\n",
		`key := makeHoldKey(decisionGroup, sequence)
		if old := shard.holds.Get(key - 16); old != nil { shard.refundHold(old, nil, patient.PackedSet{}); shard.holds.Delete(key - 16) }
		`,
	}, ledgerChecks},
	{"merge_ignores_holds", "ledger/coordinator/merge.go", []string{
		" || (token.Provisional || token.ReservedUnits > 0) && !state.Finished", "",
	}, []check{mergeSimulation}},
	{"merge_ignores_shared_releases", "ledger/coordinator/mergebound.go", []string{
		"min(first, second), 2)", "min(first, second), 1)",
	}, []check{mergeSimulation}},
	{"withdrawal_stays_on_duplicate", "ledger/coordinator/merge.go", []string{
		`hospital, digest = "", result.KeptDigests`, "digest = nil",
	}, []check{mergeSimulation}},
	{"late_reserve_accepted", "ledger/state/budget/settle.go", []string{
		"return sequence < cursor.floorSequence || cursor.decided.Contains(sequence)", "return sequence < cursor.floorSequence",
	}, ledgerChecks},
	{"charge_dropped", "ledger/state/budget/settle.go", []string{
		"refundHold(ended, decision.CostUnits, ", "refundHold(ended, nil, ",
	}, []check{reconciliation}},
	{"prepayment_lost_at_checkpoint", "ledger/state/budget/pages.go", []string{
		"prepaid.changes = slices.Clone(prepaid.changes)", "prepaid.changes = nil",
	}, ledgerChecks},
	{"checkpoint_sees_later_debit", "ledger/state/budget/prepayment.go", []string{"shard.detachSnapshots(block)", ""}, []check{shardTests}},
	{"spill_overwrites_later_value", "replication/storage/spill.go", []string{
		"found && isSameSlice(", "!found || isSameSlice(",
	}, ledgerChecks},
	{"missing_fsync", "replication/raftlog/segment.go", []string{"segment.file.Sync()", "nil"}, ledgerChecks},
	{"commit_before_value_is_durable", "replication/valuestore/valuestore.go", []string{"store.file.Sync()", "nil"}, ledgerChecks},
	{"value_collected_while_read", "replication/storage/pins.go", []string{"count > 0 {", "count < 0 {"}, []check{pinTests}},
	{"value_collected_with_its_entry", "replication/valuestore/allocator.go", []string{
		"case 1:", "default:",
	}, ledgerChecks},
	{
		"vote_without_values",
		receiverPath,
		[]string{
			"replica.group.SetPairs(",
			"for index, pair := range chunk.Pairs { if len(pair.Value) >= 48 { chunk = &wire.TransferChunk{Pairs: chunk.Pairs[:index]}; break } }\nreplica.group.SetPairs(",
		},
		ledgerChecks,
	},
	{"patient_in_two_updates", "training/aggregator/assign.go", []string{
		"&^(deniedBits|sharedBits)", "&^deniedBits",
	}, []check{benchmarkRun}},
	{"upload_added_twice", "training/secagg/round.go", []string{
		"if acceptedIndexes != nil {",
		"if acceptedIndexes != nil {\nif !round.isClosed { round.maskedSum.AddVector(vector) }",
	}, []check{benchmarkRun}},
	{"earlier_attempt_not_aborted", "ledger/state/decision/open.go", []string{
		`group.abortUndecidedAttempt(study, stateAborted, "a newer attempt was opened")`, "",
	}, ledgerChecks},
	{"answer_before_admission", "ledger/coordinator/reserve.go", []string{
		"	admitted, err := protocol.proposeDecision(ctx, id, final)\n",
		"admitted, err := protocol.proposeDecision(ctx, id, final)\n" +
			"if err != nil && admitted.Outcome == nil { admitted, err = &statev1.DecisionResult{Outcome: opened.Outcome, AdmittedAsAnswered: true}, nil\n" +
			"opened.Outcome.State, opened.Outcome.NamedCount = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED, cohort.NamedCount }\n",
	}, ledgerChecks},
	{"commit_of_unconfirmed_presumption", decidePath, []string{
		"if outcome.State != stateReserved {",
		"if len(reservation.Presumed) > 0 { admitPresumed(transaction) }\nif outcome.State != stateReserved {",
	}, ledgerChecks},
	{"admit_omits_presumed_shard", decidePath, []string{
		"len(command.AnsweredShards) < len(reservation.Presumed)", "false",
	}, ledgerChecks},
	{"grant_never_expires", "ledger/state/decision/clock.go", []string{"group.expireGrants()", ""}, ledgerChecks},
	{"grant_not_flushed", "ledger/state/decision/storage.go", []string{"group.grants.Flush()", ""}, ledgerChecks},
	{"losing_try_not_released", "ledger/state/decision/sequencegrant.go", []string{
		"group.releaseOnShards(shards, &statev1.ShardDecision{Sequence: sequence})", "",
	}, ledgerChecks},
	{"opening_ignores_expired_grant", "ledger/state/decision/sequencegrant.go", []string{"case !isClaimed:", "case false:"}, ledgerChecks},
	{"batch_ignores_denials", "ledger/coordinator/batcher.go", []string{
		"exceptions[0].AdmittedPatientSet", "getReserve(member.call).PatientSet",
	}, ledgerChecks},
	{"unopened_try_supersedes", "ledger/state/budget/reserve.go", []string{
		"other != nil && command.Speculative", "false",
	}, ledgerChecks},
	{"read_refunds_later_release", "ledger/coordinator/budget.go", []string{
		"resolutions[index], nil, true", "resolutions[index], resolutions[index], false",
	}, ledgerChecks},
	{"read_refunds_unresolved_hold", "ledger/coordinator/budget.go", []string{
		"state == statev1.HoldState_HOLD_STATE_DECIDED", "state != statev1.HoldState_HOLD_STATE_UNDECIDED",
		"resolutions[index].ChargedUnits", "resolutions[index].GetChargedUnits()",
	}, ledgerChecks},

	{
		"deposed_leader_stale_read",
		readPath,
		[]string{"\tdefault:\n", "case replica.isReadyLeader():\ndone(nil)\ndefault:\n"},
		replicationChecks,
	},
	{
		"recovery_awaits_one_reply_fewer",
		recoveryPath,
		[]string{
			":= replica.listRequiredPeers(), ",
			":= slices.DeleteFunc(replica.listRequiredPeers(), func(nodeID uint64) bool { return recovery.responses[nodeID] == nil }), ",
			"len(replica.listAwaitedPeers()) > 0",
			"len(replica.listAwaitedPeers()) > 1",
		},
		replicationChecks,
	},
	{
		"earlier_incarnation_not_fenced",
		"replication/replica/replica.go",
		[]string{"message.EchoedToken != sender.issuedToken", "false"},
		replicationChecks,
	},
	{
		"barrier_not_committed",
		recoveryPath,
		[]string{"HasBarrier: replica.hasBarrier(recipient)", "HasBarrier: replica.isLeader()"},
		replicationChecks,
	},
	{"recovery_keeps_vote", receiverPath, []string{"state.Vote = replica.nodeID", "state.Vote = 0"}, replicationChecks},
	{"recovery_ignores_highest_term", receiverPath, []string{"max(state.Term, replica.recovery.maxTerm)", "state.Term"}, replicationChecks},
	{
		"recovery_takes_one_round",
		recoveryPath,
		[]string{"!maps.Equal(nonces, recovery.previousNonces)", "false && maps.Equal(nonces, recovery.previousNonces)"},
		replicationChecks,
	},
	{"recovery_ignores_removed_voter", recoveryPath, []string{"[]uint64{membership.RemovedVoter}", "nil"}, replicationChecks},
	{"recovery_ignores_proposed_membership", recoveryPath, []string{
		"recovery.committed, recovery.latest}", "recovery.committed}",
	}, replicationChecks},
	{
		"recovery_awaits_overwritten_membership",
		recoveryPath,
		[]string{"!last.IsBefore(recovery.maxLast)", "latest.Index > recovery.latest.Index"},
		replicationChecks,
	},
	{"absent_voter_acknowledges", absencePath, []string{"case raftpb.MsgAppResp, ", "case "}, outageChecks},
	{"absent_voter_votes", absencePath, []string{", raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:", ":"}, outageChecks},
	// isConfirmedByQuorum also excludes an absent voter, so only Raft's quorum check shows this defect.
	{"absent_voter_confirms_reads", absencePath, []string{" raftpb.MsgHeartbeatResp,", ""}, scriptedChecks},
	{"absent_voter_accepts_handover", absencePath, []string{"return replica.isAbsent(replica.nodeID)", "return false"}, scriptedChecks},
	{"absent_voter_campaigns", "replication/replica/election.go", []string{" && !replica.isAbsent(replica.nodeID)", ""}, outageChecks},
	{"absent_voter_counts_until_commit", absencePath, []string{
		"replica.log.memberships[replica.log.countMemberships(replica.applied.Index)-1:]", "[]wire.Membership{replica.getAppliedMembership()}",
	}, outageChecks},
	{"absent_voter_counts_before_readmission_commits", absencePath, []string{
		"replica.log.countMemberships(replica.applied.Index)-1:", "len(replica.log.memberships)-1:",
	}, outageChecks},
	{"absent_voter_omitted_despite_readmission", recoveryPath, []string{
		"slices.ContainsFunc(replica.recovery.listMemberships(),", "slices.ContainsFunc(replica.recovery.listMemberships()[:1],",
	}, outageChecks},
	{"absent_voter_omitted_before_commit", recoveryPath, []string{
		"replica.recovery.committed.Absent", "replica.recovery.latest.Absent",
		"slices.ContainsFunc(replica.recovery.listMemberships(),", "slices.ContainsFunc([]wire.Membership{replica.recovery.latest},",
	}, outageChecks},
	{"absent_voter_omitted_despite_excuse", recoveryPath, []string{
		"replica.listAbsentVoters(membership, replica.recovery.committed)", "membership.Absent",
	}, scriptedChecks},
	{"absent_voter_omitted_beside_version_4", recoveryPath, []string{"< clusterversion.Fifth", "< clusterversion.Fourth"}, scriptedChecks},
	{"absent_voter_awaited_after_any_excuse", absencePath, []string{"<= len(voterIDs)/2 {", "<= len(voterIDs) {"}, outageChecks},
	{"absent_voter_barred_during_removal", absencePath, []string{", listPossibleVoters(membership), applied.Voters}", "}"}, scriptedChecks},
	{"absent_voter_never_replaces_excused_one", absencePath, []string{"&& replica.environment.IsExcused(nodeID)\n", "&& false\n"}, outageChecks},
	{"absent_voter_is_witness", "replication/replica/witness.go", []string{".ListPresentVoters()", ".Voters"}, scriptedChecks},
	{"absent_voter_recorded_at_version_3", absencePath, []string{">= clusterversion.Fourth", ">= clusterversion.Third"}, outageChecks},
	{"absent_voter_recorded_without_commit", absencePath, []string{" && progress.Match >= pending.position.Index", ""}, outageChecks},
	{"absent_voter_stores_entry_for_others", absencePath, []string{" && !slices.Contains(absentIDs, nodeID) &&", " &&"}, scriptedChecks},
	{"void_notice_delays_absence", "replication/replica/witness.go", []string{"return !replica.isLeader()", "return true"}, outageChecks},
	{"transfer_is_not_relayed", "replication/replica/relay.go",
		[]string{"return replica.getPeer(sourceID).responseRelayID", "return 0"}, []check{cutLinkSimulation}},
	{"relay_precedes_version_5", "replication/replica/relay.go", []string{"clusterversion.Fifth", "clusterversion.Fourth"}, outageChecks},
	{"chunk_is_never_released", "replication/replica/source.go",
		[]string{"source.releaseBudget()\n\t\tsource.isReading", "source.isReading"}, replicationChecks},
	{"stopped_voter_must_report", absencePath, []string{"case !replica.environment.IsStopped(nodeID):", "default:"},
		[]check{newTestCheck("a scripted history", "../simulation", `--- FAIL: \w+`, "-test.run=WitnessStopsSecond")}},
	{"catch_up_leaves_its_source", receiverPath, []string{"previous == nil ||", "previous == nil || true ||"}, scriptedChecks},
	{"boot_record_ignores_term", bootPath, []string{" && replica.hardState.Term >= record.Term", ""}, outageChecks},
	{"boot_record_ignores_position", bootPath, []string{"replica.log.contains(record.Last)", "true"}, outageChecks},
	{"boot_record_saved_during_recovery", bootPath, []string{" && replica.recovery == nil", ""}, outageChecks},
	{"boot_record_saved_only_at_start", "replication/replica/raftnode.go", []string{
		"replica.saveBootRecord(term, last)", "_, _ = term, last",
	}, outageChecks},
	{"notice_outlasts_absent_witness", "replication/replica/witness.go",
		[]string{"return slices.Contains(stop.notice.Witnesses, nodeID)", "return false"}, scriptedChecks},
	{"witness_with_uncommitted_absence", "replication/replica/witness.go",
		[]string{"mergeNodeIDs(membership.Absent, absentIDs)", "mergeNodeIDs(membership.Absent, absentIDs[:0])"}, scriptedChecks},
	{"boot_record_with_stop_notice", "replication/replica/witness.go", []string{" || replica.bootStore != nil", ""}, scriptedChecks},
	{"removal_not_confirmed", "replication/replica/membership.go", []string{
		"\treplica.proposals.add(proposal{kind: proposalEmpty",
		"if change != nil { change.done(nil); return }\nreplica.proposals.add(proposal{kind: proposalEmpty",
	}, replicationChecks},
	{"archive_checks_fence_before_write", "archive/segment.go", []string{
		"	if err := location.Store.PutObject(ctx, segment.objectName", "checkErr := location.CheckWritable(ctx, epoch, locationID)\nif err := location.Store.PutObject(ctx, segment.objectName",
		"return location.CheckWritable(ctx, epoch, locationID)", "return checkErr",
	}, archiveChecks},
	{"archive_ignores_fence", "archive/control.go", []string{"case slices.Contains(names, fencePrefix+formatEpoch(epoch)):", "case false:"}, archiveChecks},
	{"archive_counts_failed_write", "archive/writer.go", []string{"failed, writer.hasLastFailed = append(failed, write), true", "counted = append(counted, write)"}, archiveChecks},
	{"archive_forgets_unarchived_costs", gatePath, []string{"	gate.sealed.addCosts(gate.open.lastIndex, gate.open.units)\n", ""}, archiveChecks},
	{"archive_ignores_inherited_costs", gatePath, []string{"max(gate.inheritedIndex, barrierIndex)", "barrierIndex"}, []check{gateTests}},
	{"archive_admits_unarchived_patient", gatePath, []string{"max(gate.inheritedIndex, barrierIndex)", "gate.inheritedIndex"}, gateChecks},
	{"archive_ignores_dropped_entries", gatePath, []string{"gate.startIndex, gate.writtenIndex = appliedIndex, appliedIndex", "gate.writtenIndex = appliedIndex"}, archiveChecks},
	{"archive_raises_share_early", gatePath, []string{"= min(gate.billionths, billionths), false", "= billionths, false"}, gateChecks},
	{"archive_omits_wait_of_withdrawal", rulesPath, []string{
		`"migrate_prior_spend"`, `"migrate_prior_spend", "withdraw_consent"`, `{"withdraw_consent", "withdraw_patients"`, `{"withdraw_patients"`,
	}, archiveChecks},
	{"archive_omits_wait_of_attempt", rulesPath, []string{`"advance_clock", `, `"advance_clock", "open_attempt", `}, archiveChecks},
	{"archive_omits_wait_of_index", rulesPath, []string{`"resolve", "get_enrollment"`, `"get_enrollment"`}, archiveChecks},
	{"archive_omits_bound_of_admissions", rulesPath, []string{"return costUnits, false", "return costUnits, false\n} else if true {\nreturn costUnits, false"}, archiveChecks},
	{"archive_prunes_needed_segment", "archive/prune.go", []string{"run.GetLastIndex() > oldestIndexes", "run.PreviousIndex > 20+oldestIndexes"}, archiveChecks},
	{"archive_answers_before_write", "ledger/archiver/calls.go", []string{
		"mustWait := !group.gate.IsArchived(index) &&", "mustWait := index > group.gate.GetRestorableIndex()+1000 &&",
	}, disasterChecks},
	{"restore_omits_share", "backup/replay/restore.go", []string{"UnarchivedBillionths: state.plan.UnarchivedBillionths", "UnarchivedBillionths: 0"}, archiveChecks},
	{"restore_doubles_share", "backup/prepare.go", []string{"coverage.UnarchivedBillionths", "2 * coverage.UnarchivedBillionths"}, disasterChecks},
	{"restore_releases_open_holds", "ledger/state/budget/restorecommand.go", []string{", CostUnits: held.record.CostUnits}", "}"}, archiveChecks},
	{"restore_ignores_earlier_snapshot", "backup/replay/replay.go", []string{"replayed.earlierRecovery = earlier.recovery", "_ = earlier.recovery"}, []check{replayTests}},
	{"restore_reuses_version", "ledger/state/decision/restore.go", []string{"if undecided != nil {", "if false {"}, archiveChecks},
	{"restore_leaves_sequence_behind_shards", "backup/replay/restore.go", []string{
		"state.firstSequences[index] = slices.Compact(command.ChargingStudies), command.FirstSequence", "state.firstSequences[index] = slices.Compact(command.ChargingStudies), command.FirstSequence+1",
	}, archiveChecks},
	{"restore_serves_placeholder", "ledger/state/decision/restore.go", []string{"isLost := !group.hasWeights(model)", "isLost := false"}, disasterChecks},
}
