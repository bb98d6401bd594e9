# The runs of the check of the promises

Date: 2027-01-05. Status: in force.

Each section is one run of `scripts/check-promises`, with its result for each of [the promises](../docs/promises.md). The newest is last.
`--record` writes a section's lists, and whoever ran it adds below them what each report turned out to be. "Held" speaks only for that run.
A test is one judgement, such as one read or one command, so a promise with few tests has had little scrutiny.
A name such as "controller 2" is that of a known defect, whose script is in that folder of `lab/defects`.

## 7da652d4, before there was one command

The nine drills ran for 60 s each. The storm ran 17 times, on both builds and both registries, for 104 minutes with 571 faults. Some promises were tried by hand. The list then ended at P99.

- **Broken:** P6, P19, P21, P29, P32, P35, P40, P42, P52, P60, P67, P71, P75, P81, P87. These became the defects "promises 1" to "promises 14".
- **Not checked:** P9, P10, P59, P61, P62, P80, P83, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99.
- **Held:** P1, P2, P3, P4, P5, P7, P8, P11, P12, P13, P14, P15, P16, P17, P18, P20, P22, P23, P24, P25, P26, P27, P28, P30, P31, P33, P34, P36, P37, P38, P39, P41, P43, P44, P45, P46, P47, P48, P49, P50, P51, P53, P54, P55, P56, P57, P58, P63, P64, P65, P66, P68, P69, P70, P72, P73, P74, P76, P77, P78, P79, P82, P84, P85, P86, P88.

Readers of the code then broke many of the promises that had held. That is why the trials were added.

## 7da652d4, on 2027-01-05 at 17:14

The parts were storm, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: trial-copies.

- **Broken:** P3 (in trial-storage), P4 (in trial-storage), P10 (in trial-clocks), P15 (in trial-security), P54 (in trial-storage), P58 (in trial-guests), P60 (in trial-guests), P71 (in trial-storage), P72 (in trial-storage), P82 (in trial-clocks, trial-copies), P86 (in trial-copies, trial-security), P94 (in trial-security), P95 (in trial-security), P98 (in trial-security), P102 (in trial-storage), P109 (in trial-clocks), P116 (in trial-guests), P119 (in trial-upgrades).
- **Not checked:** P8, P24, P34, P35, P41, P43, P49, P50, P51, P52, P69, P73, P77, P81, P88, P89, P90, P100, P101, P105, P106, P107, P108, P110, P111, P112, P114, P115, P118, P120, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (163089), P2 (137929), P5 (137981), P6 (137929), P7 (2), P9 (2), P11 (13109), P12 (71324), P13 (1517), P14 (13775), P16 (66612), P17 (66643), P18 (40), P19 (338), P20 (52), P21 (2), P22 (611), P23 (17), P25 (50), P26 (236121), P27 (235055), P28 (16), P29 (17), P30 (14), P31 (3), P32 (4), P33 (9546), P36 (697), P37 (108), P38 (9856), P39 (652), P40 (136), P42 (79), P44 (235055), P45 (34), P46 (2), P47 (12), P48 (5), P53 (1890), P55 (2), P56 (141), P57 (2), P59 (5), P61 (244), P62 (363), P63 (54), P64 (43), P65 (43), P66 (3), P67 (9655), P68 (21), P70 (154), P74 (7), P75 (17), P76 (4), P78 (159), P79 (17), P80 (1), P83 (11498), P84 (854), P85 (666), P87 (17), P91 (18), P92 (14), P93 (297), P96 (4), P97 (7), P99 (5), P103 (2), P104 (59), P113 (1), P117 (2), P121 (1).

This run was made to show that the check can fail. The trial `operations` did not exist yet. `copies` stopped at its second story, because the controller kept panicking.

| report | what it was |
| --- | --- |
| P3, P4: a failed flush lost writes, and the guest's next flush succeeded | volume 3 |
| P10, P82: a deleted disk took the name of a live one | ownership 15 |
| P10, P109: `vm move --wait` exited 0 and moved nothing | controller 16 |
| P15, P94: a captured host took a disk | security 2 |
| P54: `disk verify` exited 0 for a damaged standby | mirror 2 |
| P58: a fenced guest wrote after a migration | exports 2 |
| P60: `disk attach` printed an export that does not work | promises 9 |
| P71, P72, P102: a failed backup became a base | exports 4 |
| P82, P86: the controller panicked after a restore | ownership 4 |
| P86, P98: a tenant crashed an agent, and a stranger froze one | exports 1, security 1 |
| P95: a restore undid a revocation | security 11 |
| P119: a restore undid `upgrade finish` | upgrades 3 |
| P116: a guest was not told of its growth | A flaw in the check, which read one notice and then wanted the new size at once. It now waits for a notice that is followed by the new size. |

Stories that were played alone on the same binary also broke P8 and P100 (controller 2), P101 (controller 1), P84 (controller 5), P56 and P82 (ownership 5), and P81 (controller 8 and 12).

## 50b9f8d2, on 2027-01-05 at 17:20

The parts were storm, trials, strict, drills, with the seed 3 and the scale 1. Clusters that did not finish: trial-copies.

- **Broken:** P3 (in trial-storage), P4 (in trial-storage), P10 (in trial-clocks), P15 (in trial-security), P35 (in trial-operations), P54 (in trial-storage), P58 (in trial-guests), P60 (in trial-guests), P71 (in trial-storage), P72 (in trial-storage), P82 (in trial-clocks, trial-copies), P86 (in trial-copies, trial-security), P94 (in trial-security), P95 (in trial-security), P98 (in trial-security), P101 (in trial-copies), P102 (in trial-storage), P109 (in trial-clocks), P119 (in trial-upgrades).
- **Not checked:** P8, P50, P52, P55, P73, P81, P89, P90, P100, P105, P112, P114, P115, P118, P120, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (159976), P2 (122527), P5 (122592), P6 (122527), P7 (3), P9 (1), P11 (13174), P12 (64585), P13 (1432), P14 (9711), P16 (57947), P17 (57975), P18 (71), P19 (402), P20 (54), P21 (4), P22 (657), P23 (18), P24 (1), P25 (61), P26 (205412), P27 (204363), P28 (14), P29 (18), P30 (14), P31 (3), P32 (4), P33 (5880), P34 (6), P36 (676), P37 (120), P38 (9908), P39 (648), P40 (277), P41 (1), P42 (71), P43 (4), P44 (204363), P45 (42), P46 (4), P47 (5), P48 (16), P49 (5), P51 (2), P53 (1389), P56 (192), P57 (2), P59 (7), P61 (102), P62 (565), P63 (56), P64 (43), P65 (35), P66 (3), P67 (5998), P68 (29), P69 (4), P70 (153), P74 (4), P75 (18), P76 (2), P77 (1), P78 (185), P79 (18), P80 (1), P83 (13660), P84 (966), P85 (745), P87 (18), P88 (4), P91 (18), P92 (14), P93 (297), P96 (8), P97 (7), P99 (15), P103 (4), P104 (78), P106 (2), P107 (1), P108 (2), P110 (2), P111 (1), P113 (1), P116 (2), P117 (2), P121 (2).

Almost no fix had landed yet. Every report was one of the known defects above, or else P35, where the copy of a template ignored its rack's cap (promises 11). `copies` again stopped at ownership 4.
This run's test of a paused evacuation (P34) could not fail, and has since been replaced.

## 25b49329, on 2027-01-05 at 17:33

The parts were storm, trials, strict, drills, with the seed 5 and the scale 1. Clusters that did not finish: none.

- **Broken:** P10 (in trial-clocks), P35 (in trial-operations), P54 (in trial-storage), P56 (in trial-copies), P58 (in trial-guests), P60 (in trial-guests), P81 (in trial-copies), P82 (in trial-clocks, trial-copies), P95 (in trial-security), P109 (in trial-clocks), P119 (in trial-upgrades).
- **Not checked:** P7, P89, P90, P105, P114, P115, P120, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (183729), P2 (134969), P3 (184187), P4 (80969), P5 (135023), P6 (134969), P8 (1), P9 (3), P11 (13789), P12 (54541), P13 (1787), P14 (18033), P15 (128), P16 (80433), P17 (80462), P18 (37), P19 (306), P20 (46), P21 (2), P22 (1157), P23 (21), P24 (1), P25 (48), P26 (283302), P27 (282124), P28 (16), P29 (21), P30 (14), P31 (3), P32 (4), P33 (13722), P34 (3), P36 (740), P37 (88), P38 (9843), P39 (703), P40 (239), P41 (1), P42 (86), P43 (4), P44 (282124), P45 (29), P46 (7), P47 (6), P48 (5), P49 (5), P50 (1), P51 (1), P52 (1), P53 (2541), P55 (1), P57 (5), P59 (10), P61 (221), P62 (824), P63 (47), P64 (33), P65 (37), P66 (3), P67 (13875), P68 (4), P69 (2), P70 (133), P71 (73), P72 (55), P73 (2), P74 (13), P75 (22), P76 (5), P77 (1), P78 (192), P79 (21), P80 (1), P83 (14104), P84 (806), P85 (637), P86 (1211), P87 (22), P88 (2), P91 (18), P92 (14), P93 (297), P94 (8), P96 (4), P97 (7), P98 (47), P99 (10), P100 (1), P101 (2), P102 (15), P103 (6), P104 (28), P106 (1), P107 (1), P108 (1), P110 (1), P111 (1), P112 (1), P113 (1), P116 (2), P117 (1), P118 (2), P121 (1).

Every report was a known defect whose fix had not landed yet: ownership 15 and controller 16 (P10, P82, P109), ownership 5 (P56, P82), controller 12 (P81), exports 2 (P58), promises 9 (P60),
promises 11 (P35), security 11 (P95), mirror 2 (P54) and upgrades 3 (P119). The stories behind volume 3, exports 1 and 4, security 1 and 2, ownership 4, and controller 1, 2, 5 and 8 now held.

## 99ecb152, on 2027-01-05 at 17:44

The parts were storm, trials, strict, drills, with the seed 7 and the scale 1. Clusters that did not finish: none.

- **Broken:** P35 (in trial-operations), P60 (in trial-guests), P81 (in trial-copies), P95 (in trial-security), P119 (in trial-upgrades), P120 (in trial-security).
- **Not checked:** P7, P89, P90, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (214577), P2 (165201), P3 (214650), P4 (70888), P5 (165266), P6 (165201), P8 (1), P9 (2), P10 (2044), P11 (13709), P12 (94488), P13 (1306), P14 (10588), P15 (144), P16 (70723), P17 (70758), P18 (37), P19 (332), P20 (58), P21 (2), P22 (266), P23 (16), P24 (1), P25 (39), P26 (256214), P27 (254974), P28 (25), P29 (16), P30 (14), P31 (2), P32 (4), P33 (5820), P34 (3), P36 (673), P37 (94), P38 (10366), P39 (631), P40 (226), P41 (1), P42 (82), P43 (4), P44 (254974), P45 (24), P46 (4), P47 (12), P48 (15), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1357), P54 (13), P55 (1), P56 (175), P57 (5), P58 (151), P59 (12), P61 (150), P62 (533), P63 (51), P64 (33), P65 (29), P66 (3), P67 (5923), P68 (32), P69 (2), P70 (168), P71 (135), P72 (47), P73 (2), P74 (1), P75 (17), P76 (4), P77 (1), P78 (202), P79 (16), P80 (1), P82 (116), P83 (14680), P84 (810), P85 (630), P86 (1331), P87 (16), P88 (2), P91 (36), P92 (14), P93 (297), P94 (4), P96 (4), P97 (7), P98 (51), P99 (10), P100 (1), P101 (2), P102 (21), P103 (9), P104 (86), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (3), P115 (2), P116 (3), P117 (1), P118 (2), P121 (2).

Every report was a known defect whose fix had not landed yet: promises 11 (P35), promises 9 (P60), controller 12 (P81), security 11 (P95), upgrades 3 (P119) and security 15 (P120).

A new story, played alone, found a **new bug of rank 3** here and at 7da652d4. After a reverted imported image has been noticed, `copy_quarantined` ends within a second, and `copy_missing`
says that the copy's directory is gone (P87). Nothing wrong is served. Its script is `backups/reverted_import_is_called_missing.py`. The story had first accepted an alert that fired for only a moment,
as it did in this run. It now looks again after 3 s.

## db6ba00f, on 2027-01-05 at 17:53

The parts were storm, trials, strict, drills, with the seed 9 and the scale 1. Clusters that did not finish: none.

- **Broken:** P35 (in trial-operations), P60 (in trial-guests), P78 (in storm-9), P81 (in trial-copies), P87 (in trial-storage), P95 (in trial-security), P119 (in trial-upgrades), P120 (in trial-security).
- **Not checked:** P31, P89, P90, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (183424), P2 (136359), P3 (183559), P4 (83176), P5 (136433), P6 (136359), P7 (6), P8 (1), P9 (3), P10 (2591), P11 (13324), P12 (53420), P13 (1847), P14 (15034), P15 (107), P16 (82945), P17 (82972), P18 (48), P19 (274), P20 (49), P21 (4), P22 (775), P23 (15), P24 (1), P25 (38), P26 (300745), P27 (299744), P28 (19), P29 (15), P30 (14), P32 (4), P33 (10980), P34 (3), P36 (734), P37 (138), P38 (11126), P39 (703), P40 (146), P41 (1), P42 (74), P43 (4), P44 (299744), P45 (27), P46 (5), P47 (9), P48 (11), P49 (5), P50 (1), P51 (1), P52 (1), P53 (2230), P54 (13), P55 (1), P56 (228), P57 (3), P58 (77), P59 (5), P61 (131), P62 (405), P63 (49), P64 (40), P65 (41), P66 (3), P67 (11090), P68 (52), P69 (2), P70 (121), P71 (73), P72 (34), P73 (2), P74 (45), P75 (15), P76 (1), P77 (1), P79 (14), P80 (1), P82 (124), P83 (13443), P84 (785), P85 (626), P86 (1163), P88 (2), P91 (18), P92 (14), P93 (297), P94 (4), P96 (4), P97 (7), P98 (41), P99 (5), P100 (1), P101 (2), P102 (7), P103 (3), P104 (50), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (8), P115 (3), P116 (2), P117 (3), P118 (2), P121 (1).

| report | what it was |
| --- | --- |
| P35, P81, P95, P119, P120 | The known defects promises 11, controller 12, security 11, upgrades 3 and security 15. |
| P87 | The new bug above. |
| P60 | **What is left of promises 9,** of rank 3. Given just after the owner's power cut, `disk attach` believes the owner's last report, and prints an export that never works. Its script is `reports/attach_just_after_power_cut_prints_dead_export.py`. |
| P78 | A flaw in the check. The storm tried only once to detach a host whose guest it had fenced. That is refused just after the host's agent has restarted, and a restore undoes it, so `attachment_left_behind` was right. The storm now keeps detaching such hosts while it is calm, and the alert still counts against it. |

## b73e243d, on 2027-01-05 at 18:03

The parts were storm, trials, strict, drills, with the seed 9 and the scale 1. Clusters that did not finish: none.

- **Broken:** P19 (in storm-10), P35 (in trial-operations), P60 (in trial-guests), P81 (in trial-copies), P87 (in trial-storage), P119 (in trial-upgrades), P120 (in trial-security).
- **Not checked:** P31, P89, P90, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (174838), P2 (132042), P3 (174860), P4 (79078), P5 (132107), P6 (132042), P7 (4), P8 (1), P9 (3), P10 (2336), P11 (10137), P12 (53081), P13 (1483), P14 (13209), P15 (86), P16 (78968), P17 (78989), P18 (40), P20 (41), P21 (4), P22 (653), P23 (14), P24 (1), P25 (44), P26 (278940), P27 (277521), P28 (14), P29 (14), P30 (14), P32 (4), P33 (9522), P34 (3), P36 (690), P37 (118), P38 (9858), P39 (662), P40 (325), P41 (1), P42 (70), P43 (4), P44 (277521), P45 (22), P46 (4), P47 (7), P48 (6), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1981), P54 (13), P55 (1), P56 (183), P57 (3), P58 (63), P59 (5), P61 (118), P62 (342), P63 (38), P64 (29), P65 (18), P66 (3), P67 (9626), P68 (38), P69 (2), P70 (145), P71 (91), P72 (43), P73 (2), P74 (20), P75 (15), P76 (1), P77 (1), P78 (182), P79 (14), P80 (1), P82 (118), P83 (11273), P84 (646), P85 (533), P86 (1057), P88 (2), P91 (18), P92 (14), P93 (297), P94 (4), P95 (4), P96 (4), P97 (7), P98 (41), P99 (5), P100 (1), P101 (2), P102 (7), P103 (3), P104 (53), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (6), P115 (3), P116 (2), P117 (3), P118 (2), P121 (1).

The machine was heavily overloaded by other work. P60 and P87 are the two new reports above. The others are known defects that were still open: promises 13 (P19, after a restore),
promises 11 (P35), controller 12 (P81), upgrades 3 (P119) and security 15 (P120). No report was put down to a fix.

## A second reading of the changes to the check

- **P34 and P78.** The old forms were wrong, and the new ones are at least as strict.
- **P116.** An unread notice from before the growth could pass for the notice of the growth. The trial now reads all earlier notices first.
- **P114.** Any `copy_*` alert passed, although the promise is a quarantine. The trial again demands `copy_quarantined`, and finds a brief one in the event log.

Both promises held in four or five plays of their stories after these changes.

## 6605fe63, on 2027-01-05 at 18:41

The parts were storm, trials, strict, drills, with the seed 11 and the scale 1. Clusters that did not finish: none.

- **Broken:** P35 (in trial-operations), P60 (in trial-guests), P81 (in trial-copies), P87 (in trial-storage), P119 (in trial-upgrades), P120 (in trial-security).
- **Not checked:** P89, P90, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (201806), P2 (149388), P3 (201911), P4 (81658), P5 (149445), P6 (149388), P7 (3), P8 (1), P9 (2), P10 (3465), P11 (16831), P12 (67914), P13 (2368), P14 (13610), P15 (108), P16 (81484), P17 (81510), P18 (40), P19 (272), P20 (51), P21 (5), P22 (526), P23 (15), P24 (1), P25 (37), P26 (288945), P27 (287731), P28 (14), P29 (15), P30 (17), P31 (2), P32 (5), P33 (9030), P34 (3), P36 (758), P37 (124), P38 (12056), P39 (726), P40 (71), P41 (1), P42 (91), P43 (4), P44 (287731), P45 (29), P46 (5), P47 (14), P48 (7), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1538), P54 (26), P55 (2), P56 (212), P57 (7), P58 (185), P59 (15), P61 (411), P62 (473), P63 (45), P64 (28), P65 (32), P66 (3), P67 (9142), P68 (20), P69 (2), P70 (135), P71 (106), P72 (45), P73 (2), P74 (4), P75 (16), P76 (1), P77 (1), P78 (208), P79 (15), P80 (1), P82 (124), P83 (14579), P84 (705), P85 (555), P86 (1189), P88 (2), P91 (18), P92 (28), P93 (594), P94 (8), P95 (4), P96 (4), P97 (7), P98 (52), P99 (5), P100 (1), P101 (2), P102 (29), P103 (12), P104 (70), P105 (1), P106 (1), P107 (1), P108 (1), P109 (9), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (1), P116 (2), P117 (2), P118 (2), P121 (1).

All six are known defects that were still open: promises 11 (P35), review 51 (P60), controller 12 (P81), promises 15 (P87), upgrades 3 (P119) and security 15 (P120).
The promises about libvirt have no part in this check yet. The scenarios in `lab/hypervisors` cover them, but were written with knowledge of the code.

## e37c3ea2, on 2027-01-06 at 05:27

The parts were storm, trials, strict, drills, with the seed 2027 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P89, P90, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (194483), P2 (151303), P3 (194631), P4 (78043), P5 (151361), P6 (151303), P7 (3), P8 (1), P9 (2), P10 (2085), P11 (13715), P12 (73502), P13 (1964), P14 (11500), P15 (67), P16 (77810), P17 (77844), P18 (34), P19 (180), P20 (55), P21 (4), P22 (355), P23 (14), P24 (1), P25 (26), P26 (269649), P27 (268965), P28 (9), P29 (14), P30 (14), P31 (3), P32 (4), P33 (7614), P34 (3), P35 (2), P36 (722), P37 (104), P38 (10151), P39 (689), P40 (479), P41 (1), P42 (69), P43 (4), P44 (268965), P45 (16), P46 (7), P47 (10), P48 (9), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1456), P54 (13), P55 (1), P56 (214), P57 (11), P58 (183), P59 (17), P60 (12), P61 (150), P62 (551), P63 (40), P64 (28), P65 (28), P66 (3), P67 (7726), P68 (6), P69 (2), P70 (107), P71 (61), P72 (30), P73 (2), P74 (53), P75 (15), P76 (3), P77 (1), P78 (188), P79 (14), P80 (1), P81 (5), P82 (122), P83 (11323), P84 (686), P85 (574), P86 (1149), P87 (16), P88 (2), P91 (18), P92 (14), P93 (297), P94 (4), P95 (8), P96 (4), P97 (7), P98 (46), P99 (5), P100 (1), P101 (2), P102 (7), P103 (3), P104 (41), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (4), P115 (2), P116 (3), P117 (4), P118 (2), P119 (30), P120 (1), P121 (2).

## e37c3ea2, on 2027-01-06 at 05:40

The parts were libvirt, with the seed 2027 and the scale 1. Clusters that did not finish: none.

- **Broken:** P125 (in libvirt-migrations).
- **Not checked:** P1, P2, P3, P4, P5, P6, P7, P8, P9, P10, P11, P12, P13, P14, P15, P16, P17, P18, P19, P20, P21, P22, P23, P24, P25, P26, P27, P28, P29, P31, P32, P33, P34, P35, P36, P37, P38, P39, P40, P41, P42, P43, P44, P45, P46, P47, P48, P49, P50, P51, P52, P53, P54, P55, P56, P57, P58, P59, P60, P61, P62, P63, P64, P65, P66, P67, P68, P69, P70, P71, P72, P73, P74, P75, P76, P77, P78, P79, P80, P81, P82, P83, P84, P85, P86, P87, P88, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121.
- **Held,** with the number of tests: P30 (1), P89 (20), P90 (11), P122 (8), P123 (4), P124 (2), P126 (6).

## e37c3ea2, on 2027-01-06 at 06:01

The parts were storm, trial-copies, trial-storage, strict, drill-promotions, drill-failovers, drill-old-devices, with the seed 606 and the scale 2. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P9, P10, P21, P24, P30, P31, P32, P34, P35, P41, P43, P49, P50, P51, P52, P59, P61, P62, P66, P69, P73, P77, P83, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P106, P107, P108, P109, P110, P111, P113, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (190069), P2 (174662), P3 (190224), P4 (144144), P5 (174771), P6 (174662), P7 (6), P8 (1), P11 (9158), P12 (30807), P13 (3110), P14 (29305), P15 (181), P16 (143857), P17 (143869), P18 (76), P19 (440), P20 (35), P22 (1490), P23 (26), P25 (83), P26 (512192), P27 (511769), P28 (14), P29 (26), P33 (27030), P36 (906), P37 (184), P38 (14204), P39 (880), P40 (303), P42 (53), P44 (511769), P45 (34), P46 (6), P47 (4), P48 (13), P53 (4924), P54 (26), P55 (2), P56 (351), P57 (1), P58 (26), P60 (2), P63 (61), P64 (62), P65 (44), P67 (27262), P68 (6), P70 (166), P71 (96), P72 (71), P74 (168), P75 (26), P76 (2), P78 (174), P79 (26), P80 (1), P81 (5), P82 (158), P84 (1239), P85 (1000), P86 (1369), P87 (34), P100 (1), P101 (2), P102 (15), P103 (6), P104 (30), P105 (1), P112 (1), P114 (10), P115 (3).

These three runs together checked every promise. The second was the first of the part `libvirt`, and its P125 is a new bug of rank 3: `vm move` loses a mark for autostart that was changed just before it (the story `new_mark`).
The story `migration` first met that bug too. It now waits 5 s after changing the mark, so that it tests the faults and `new_mark` tests the race.

Three stories in `lab/defects/testers`, which are no part of the check, broke P43, P78 and P80 at the same commit. All concern an async standby, and two of them a large trim, which no part sends.

## 179d0f96, on 2027-01-06 at 09:10

The parts were storm, libvirt, trials, strict, drills, with the seed 3101 and the scale 1. Clusters that did not finish: none.

- **Broken:** P89 (in libvirt-migrations), P123 (in libvirt-migrations).
- **Not checked:** none.
- **Held,** with the number of tests: P1 (91718), P2 (71144), P3 (91711), P4 (44080), P5 (71188), P6 (71144), P7 (2), P8 (1), P9 (1), P10 (1341), P11 (9368), P12 (27125), P13 (902), P14 (8941), P15 (64), P16 (44024), P17 (44032), P18 (28), P19 (166), P20 (22), P21 (2), P22 (339), P23 (12), P24 (1), P25 (26), P26 (155427), P27 (154926), P28 (10), P29 (12), P30 (8), P31 (2), P32 (2), P33 (6528), P34 (3), P35 (2), P36 (375), P37 (40), P38 (6155), P39 (345), P40 (190), P41 (1), P42 (50), P43 (4), P44 (154926), P45 (16), P46 (4), P47 (3), P48 (5), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1109), P54 (13), P55 (1), P56 (92), P57 (3), P58 (52), P59 (5), P60 (4), P61 (73), P62 (192), P63 (26), P64 (18), P65 (9), P66 (3), P67 (6619), P68 (48), P69 (2), P70 (92), P71 (44), P72 (32), P73 (2), P74 (10), P75 (13), P76 (2), P77 (1), P78 (134), P79 (12), P80 (1), P81 (5), P82 (67), P83 (4199), P84 (458), P85 (366), P86 (742), P87 (15), P88 (2), P90 (11), P91 (18), P92 (14), P93 (297), P94 (4), P95 (4), P96 (4), P97 (7), P98 (39), P99 (5), P100 (1), P101 (2), P102 (7), P103 (3), P104 (31), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (1), P116 (2), P117 (1), P118 (2), P119 (20), P120 (1), P121 (1), P122 (8), P124 (2), P125 (11), P126 (6).

The machine's load was between 250 and 450 on 32 cores.

| report | what it was |
| --- | --- |
| P89 | **A new bug.** The source's libvirtd was killed 0.2 s after it had ended the old guest, and before it had undefined the domain. The verdict took the migration for a failure, so the new guest was fenced and the VM booted anew. No synced file was lost. It is [review 500](bugs/review-500-crash-of-libvirtd-reboots-a-migrated-vm.md), and has since been fixed. |
| P123, and three more reports of P89 | The same event. Each later judgement of the guest's console counted that guest's I/O errors again. The other four tests of P123 held. |

Stories that are no part of the check broke further promises at the same commit:

| promises | story |
| --- | --- |
| P6, P78, P79 | A host comes back with another address, and is turned away for good. |
| P18, P84 | A certificate expires under a running command, which exits 1 although its change is carried out. |
| P10, P78 | One controller's clock is wrong, so healthy hosts seem silent and are failed over. |
| P10, P84 | The clock jumps under a running command, which exits 1 although its change is carried out. |
| P86 | Five commands never end while a drive hangs. |

## 0f5ec379, on 2027-01-06 at 10:36

The parts were storm, libvirt, trials, strict, drills, with the seed 7741 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P68, P76.
- **Held,** with the number of tests: P1 (150640), P2 (104394), P3 (150642), P4 (69253), P5 (104448), P6 (104394), P7 (2), P8 (1), P9 (1), P10 (1929), P11 (11462), P12 (35226), P13 (1657), P14 (17657), P15 (91), P16 (69181), P17 (69207), P18 (38), P19 (250), P20 (49), P21 (1), P22 (575), P23 (12), P24 (1), P25 (40), P26 (248424), P27 (247646), P28 (16), P29 (12), P30 (11), P31 (2), P32 (3), P33 (13854), P34 (3), P35 (2), P36 (616), P37 (104), P38 (9399), P39 (589), P40 (491), P41 (1), P42 (67), P43 (4), P44 (247646), P45 (21), P46 (8), P47 (5), P48 (8), P49 (5), P50 (1), P51 (1), P52 (1), P53 (2472), P54 (26), P55 (2), P56 (150), P57 (3), P58 (98), P59 (7), P60 (8), P61 (610), P62 (531), P63 (41), P64 (41), P65 (39), P66 (3), P67 (13952), P69 (2), P70 (141), P71 (112), P72 (36), P73 (2), P74 (173), P75 (13), P77 (1), P78 (175), P79 (12), P80 (1), P81 (5), P82 (129), P83 (16517), P84 (716), P85 (569), P86 (1170), P87 (14), P88 (2), P89 (20), P90 (11), P91 (18), P92 (14), P93 (297), P94 (4), P95 (8), P96 (4), P97 (7), P98 (45), P99 (5), P100 (1), P101 (2), P102 (15), P103 (6), P104 (78), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (4), P115 (1), P116 (4), P117 (3), P118 (2), P119 (30), P120 (1), P121 (2), P122 (8), P123 (4), P124 (2), P125 (11), P126 (6).

The machine's load was about 50 to 150 on 32 cores. Only the storms test the two promises that were not checked, and only if they happen to draw the case.

| promise | why it was not checked |
| --- | --- |
| P76 | Neither storm drew the loss of a drive among its 25 faults. |
| P68 | 22 `disk limit` commands exited 0, but none gave a window to judge. That takes a real limit on a guest's disk, given with no fault within 3 s, and left unchanged for over 6 s. The histories of storms that hold are not kept, so it is not known which condition each one missed. |

A story that is no part of the check broke P59 at the same commit. It is [review 600](bugs/review-600-stray-start-fences-a-sound-migration.md), which is open.

## 0f5ec379, on 2027-01-06 at 10:41

The parts were storm, with the seed 7743 and the scale 1.5. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P8, P9, P10, P12, P24, P30, P31, P32, P34, P35, P41, P43, P47, P49, P51, P54, P55, P57, P59, P60, P61, P62, P66, P69, P73, P76, P77, P80, P81, P83, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (88704), P2 (88704), P3 (88704), P4 (88704), P5 (88704), P6 (88704), P7 (1), P11 (1714), P13 (1714), P14 (11244), P15 (117), P16 (88704), P17 (88704), P18 (51), P19 (304), P20 (12), P21 (1), P22 (838), P23 (21), P25 (46), P26 (315125), P27 (315119), P28 (15), P29 (21), P33 (11244), P36 (422), P37 (94), P38 (7970), P39 (422), P40 (184), P42 (21), P44 (315119), P45 (23), P46 (1), P48 (8), P50 (1), P52 (1), P53 (1989), P56 (175), P58 (16), P63 (28), P64 (36), P65 (35), P67 (11401), P68 (55), P70 (80), P71 (19), P72 (34), P74 (71), P75 (21), P78 (21), P79 (21), P82 (1), P84 (821), P85 (656), P86 (804), P87 (24).

## 0f5ec379, on 2027-01-06 at 10:41

The parts were storm, with the seed 7745 and the scale 1.5. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P8, P9, P10, P12, P24, P30, P31, P32, P34, P35, P41, P43, P46, P47, P49, P50, P51, P54, P55, P57, P59, P60, P61, P62, P66, P69, P73, P74, P77, P80, P81, P82, P83, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (99978), P2 (99978), P3 (99978), P4 (99978), P5 (99978), P6 (99978), P7 (2), P11 (2316), P13 (2316), P14 (10626), P15 (130), P16 (99978), P17 (99978), P18 (45), P19 (316), P20 (14), P21 (1), P22 (562), P23 (20), P25 (45), P26 (354634), P27 (354633), P28 (17), P29 (20), P33 (10626), P36 (553), P37 (116), P38 (10171), P39 (553), P40 (144), P42 (20), P44 (354633), P45 (32), P48 (3), P52 (2), P53 (1781), P56 (237), P58 (21), P63 (37), P64 (41), P65 (24), P67 (10807), P68 (16), P70 (95), P71 (28), P72 (44), P75 (20), P76 (1), P78 (20), P79 (20), P84 (875), P85 (703), P86 (823), P87 (22).

These two runs were made side by side, only to reach P68 and P76, and there were no others. With the full run before them they checked every promise, though P76 only once. Whatever else they left unchecked had held in the full run.
Changes after 0f5ec379, such as the fixes of review 560 to 562, 580 to 582 and 590, were in none of the three runs.

## eca2d40a, on 2027-01-06 at 11:07

The parts were storm, libvirt, trials, strict, drills, with the seed 62817 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** none.
- **Held,** with the number of tests: P1 (218232), P2 (176668), P3 (218223), P4 (76740), P5 (176720), P6 (176668), P7 (1), P8 (1), P9 (2), P10 (2078), P11 (12166), P12 (100002), P13 (1589), P14 (10819), P15 (91), P16 (76678), P17 (76708), P18 (39), P19 (240), P20 (59), P21 (3), P22 (400), P23 (16), P24 (1), P25 (40), P26 (275533), P27 (272623), P28 (20), P29 (16), P30 (18), P31 (1), P32 (5), P33 (6420), P34 (3), P35 (2), P36 (755), P37 (118), P38 (11472), P39 (730), P40 (124), P41 (1), P42 (78), P43 (4), P44 (272623), P45 (22), P46 (6), P47 (8), P48 (10), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1485), P54 (26), P55 (2), P56 (189), P57 (5), P58 (73), P59 (8), P60 (7), P61 (224), P62 (669), P63 (53), P64 (35), P65 (29), P66 (3), P67 (6577), P68 (24), P69 (2), P70 (132), P71 (73), P72 (40), P73 (2), P74 (3), P75 (17), P76 (1), P77 (1), P78 (184), P79 (16), P80 (1), P81 (5), P82 (121), P83 (13787), P84 (763), P85 (625), P86 (1197), P87 (18), P88 (2), P89 (20), P90 (11), P91 (36), P92 (14), P93 (297), P94 (4), P95 (4), P96 (8), P97 (7), P98 (52), P99 (10), P100 (1), P101 (2), P102 (7), P103 (3), P104 (49), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (3), P116 (5), P117 (2), P118 (2), P119 (30), P120 (2), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6).

This was the only run with this seed, and it reached every promise. The binaries were built at 59131404, which differs from eca2d40a only in the journal.
The machine's load was about 20 to 60 on 32 cores, whenever it was read.

Twenty-one promises were tested only once: P7, P8, P24, P31, P41, P50, P51, P52, P76, P77, P80, P100, P105 to P108, P110 to P113, and P121.
The drill `failovers` had time for one round, whose failover met two kills, exited 1 and moved no disk. Failovers that exited 0 were judged in the storms, in `libvirt-migrations` and in `trial-operations`.
The stories of the README's known issues are no part of this check, so a promise that held here may still be broken in the cases that they describe.

## 7a68dece, on 2027-01-06 at 12:33

The parts were storm, libvirt, trials, strict, drills, with the seed 40913 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** none.
- **Held,** with the number of tests: P1 (131075), P2 (98760), P3 (131109), P4 (50900), P5 (98814), P6 (98760), P7 (2), P8 (1), P9 (2), P10 (2128), P11 (11164), P12 (47983), P13 (998), P14 (10619), P15 (56), P16 (50785), P17 (50808), P18 (34), P19 (146), P20 (46), P21 (4), P22 (410), P23 (11), P24 (1), P25 (24), P26 (176808), P27 (175708), P28 (10), P29 (11), P30 (11), P31 (1), P32 (3), P33 (7218), P34 (3), P35 (2), P36 (487), P37 (60), P38 (6752), P39 (455), P40 (516), P41 (1), P42 (60), P43 (4), P44 (175708), P45 (14), P46 (6), P47 (7), P48 (6), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1234), P54 (26), P55 (2), P56 (93), P57 (5), P58 (64), P59 (8), P60 (6), P61 (335), P62 (166), P63 (25), P64 (13), P65 (12), P66 (3), P67 (7320), P68 (67), P69 (2), P70 (101), P71 (81), P72 (21), P73 (2), P74 (14), P75 (12), P76 (1), P77 (1), P78 (161), P79 (11), P80 (1), P81 (5), P82 (71), P83 (10285), P84 (415), P85 (334), P86 (862), P87 (12), P88 (2), P89 (20), P90 (11), P91 (18), P92 (14), P93 (297), P94 (4), P95 (4), P96 (4), P97 (7), P98 (40), P99 (5), P100 (1), P101 (2), P102 (15), P103 (6), P104 (68), P105 (1), P106 (1), P107 (1), P108 (1), P109 (7), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (1), P116 (1), P117 (2), P118 (2), P119 (30), P120 (1), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6).

This was the only run with this seed, at the start of session 4. The machine's load was about 60 to 130 on 32 cores, whenever it was read.
Twenty-three promises were tested only once: P8, P24, P31, P41, P50 to P52, P76, P77, P80, P100, P105 to P108, P110 to P113, P115, P116, P120 and P121.
The two storms drew 22 faults, and no restore, old device or power cut of the site among them. The trials and the drills had those.

The check does not cover every kind of request and fault behind the known defects. It has no frozen file system, no cloned or readdressed host, and never two evacuations that share a VM.
So eight more storms, of 130 to 230 s each, were judged by a checker that was written apart from this one. They had frozen file systems, `SIGTERM`, one-way partitions, reset, lossy and slow links, three members of etcd,
disks of up to 2 TiB, overlapping writes on two connections, and evacuations that were held, paused, cancelled and returned at random. No read, standby or recovered VM was wrong.
One round did not recover by itself, because an evacuation waited for the `vm protect` that it advised, as the runbook says it does.

Stories that are no part of the check broke these promises at the same commit:

| promises | story |
| --- | --- |
| P20, P29, P31, P34 | Two evacuations share a VM. One that is prepared, held or paused hands its disk over, or a plain one never ends. |
| P38, P111 | A protected VM of one disk gains a second, and has no point for `vm recover --partial` until that is seeded. |
| P84 | `evacuation cancel` drops the new standbys of a `vm protect --to` that has exited 0. |
| P87 | A move stands still with no alert, because its source's drive hangs under an idle guest. |
| P29, P108, P109 | A return that waits for its host holds up other evacuations and `vm move`. |

## 7b65d586, on 2027-01-06 at 14:14

The parts were storm, libvirt, trials, strict, drills, with the seed 58271 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P68, P76.
- **Held,** with the number of tests: P1 (105551), P2 (72546), P3 (105551), P4 (29886), P5 (72599), P6 (72546), P7 (2), P8 (1), P9 (3), P10 (1246), P11 (11238), P12 (42740), P13 (625), P14 (7411), P15 (51), P16 (29813), P17 (29836), P18 (14), P19 (114), P20 (36), P21 (3), P22 (113), P23 (12), P24 (1), P25 (18), P26 (104819), P27 (103935), P28 (10), P29 (12), P30 (11), P31 (2), P32 (3), P33 (3684), P34 (3), P35 (2), P36 (421), P37 (46), P38 (6033), P39 (397), P40 (240), P41 (1), P42 (63), P43 (4), P44 (103935), P45 (10), P46 (6), P47 (5), P48 (4), P49 (5), P50 (1), P51 (1), P52 (1), P53 (701), P54 (26), P55 (2), P56 (66), P57 (7), P58 (83), P59 (11), P60 (7), P61 (106), P62 (518), P63 (28), P64 (17), P65 (2), P66 (3), P67 (3785), P69 (2), P70 (82), P71 (55), P72 (22), P73 (2), P74 (172), P75 (13), P77 (1), P78 (166), P79 (12), P80 (1), P81 (5), P82 (88), P83 (10799), P84 (338), P85 (271), P86 (737), P87 (14), P88 (2), P89 (20), P90 (11), P91 (18), P92 (14), P93 (297), P94 (4), P95 (4), P96 (4), P97 (7), P98 (40), P99 (5), P100 (1), P101 (2), P102 (7), P103 (3), P104 (40), P105 (1), P106 (1), P107 (1), P108 (1), P109 (5), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (2), P116 (4), P117 (2), P118 (2), P119 (30), P120 (1), P121 (1), P122 (8), P123 (4), P124 (2), P125 (11), P126 (6).

This was the only run with this seed, after the round's last fixes. The binaries were built from the product code of 7b65d586, before its list of defects and its README were amended.
The machine's load was 58 to 329 on 32 cores, read every 20 s, and highest during the storms. They did about 30,000 tests of P4, where the three full runs before did 51,000 to 77,000.

| promise | why it was not checked |
| --- | --- |
| P76 | The two storms drew 24 faults, and the loss of a drive was not among them. |
| P68 | Ten `disk limit` commands exited 0, but none gave a window to judge. That takes a real limit on a guest's disk, given with no fault within 3 s, and left unchanged for over 6 s. The histories were not kept, so it is not known which condition each one missed. |

Both are gaps in what the check happened to draw, and say nothing about the product. They last held at 7a68dece, before the fixes of this session, and no further storm was run to reach them.

Nineteen promises were tested only once: P8, P24, P41, P50 to P52, P77, P80, P100, P105 to P108, P110 to P113, P120 and P121.
The storms' two failovers both exited 1. Failovers that exited 0 were judged in `drill-failovers`, `libvirt-migrations` and `trial-operations`.
The stories of the README's known issues are no part of this check, so a promise that held here may still be broken in the cases that they describe.

## 0ea385d4, on 2027-01-06 at 14:19

The parts were storm, with the seed 31607 and the scale 1.5. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P8, P9, P10, P12, P21, P24, P30, P31, P32, P34, P35, P41, P43, P46, P47, P49, P50, P51, P52, P54, P55, P57, P59, P60, P61, P62, P66, P69, P73, P77, P80, P83, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (106217), P2 (106217), P3 (106217), P4 (106217), P5 (106217), P6 (106217), P7 (1), P11 (2518), P13 (2518), P14 (10002), P15 (115), P16 (106217), P17 (106217), P18 (39), P19 (266), P20 (13), P22 (368), P23 (18), P25 (45), P26 (375268), P27 (375253), P28 (11), P29 (18), P33 (10002), P36 (525), P37 (124), P38 (9563), P39 (525), P40 (97), P42 (18), P44 (375253), P45 (27), P48 (7), P53 (1742), P56 (263), P58 (18), P63 (25), P64 (38), P65 (19), P67 (10168), P68 (9), P70 (77), P71 (17), P72 (34), P74 (56), P75 (18), P76 (2), P78 (18), P79 (18), P81 (6), P82 (1), P84 (785), P85 (634), P86 (742), P87 (18).

## 0ea385d4, on 2027-01-06 at 14:19

The parts were storm, with the seed 86243 and the scale 1.5. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P8, P9, P10, P12, P21, P24, P30, P31, P32, P34, P35, P41, P43, P46, P47, P49, P50, P51, P52, P54, P55, P57, P59, P60, P61, P62, P66, P69, P73, P77, P80, P81, P83, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126.
- **Held,** with the number of tests: P1 (96767), P2 (96767), P3 (96767), P4 (96767), P5 (96767), P6 (96767), P7 (1), P11 (2030), P13 (2030), P14 (16392), P15 (119), P16 (96767), P17 (96767), P18 (65), P19 (306), P20 (19), P22 (963), P23 (22), P25 (53), P26 (335592), P27 (335631), P28 (13), P29 (22), P33 (16392), P36 (509), P37 (134), P38 (9943), P39 (509), P40 (588), P42 (22), P44 (335631), P45 (30), P48 (7), P53 (3188), P56 (237), P58 (14), P63 (40), P64 (48), P65 (32), P67 (16521), P68 (143), P70 (122), P71 (41), P72 (57), P74 (166), P75 (22), P76 (1), P78 (22), P79 (22), P82 (4), P84 (1010), P85 (835), P86 (1011), P87 (22).

These two runs were made side by side, only to reach P68 and P76, and there were no others. With the full run before them they checked every promise after the round's last fixes. Whatever else they left unchecked had held in the full run.
P68 was tested 152 times, and P76 three times, once for each loss of a drive that the four storms drew. The machine's load was 91 to 148 on 32 cores.
The binaries were built at 07b775ec, which differs from 0ea385d4 only in documents, the list of defects and one story.

## d17cd09a, on 2027-01-08 at 13:06

The parts were storm, libvirt, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P113, P114.
- **Held,** with the number of tests: P1 (160268), P2 (112989), P3 (160404), P4 (73135), P5 (113052), P6 (112989), P7 (2), P8 (1), P9 (1), P10 (903), P11 (11146), P12 (40090), P13 (1578), P14 (12514), P15 (77), P16 (72907), P17 (72924), P18 (42), P19 (202), P20 (33), P21 (1), P22 (472), P23 (13), P24 (1), P25 (29), P26 (261825), P27 (261342), P28 (12), P29 (14), P30 (16), P31 (3), P32 (4), P33 (9144), P34 (3), P35 (2), P36 (616), P37 (94), P38 (8288), P39 (587), P40 (325), P41 (1), P42 (69), P43 (4), P44 (261342), P45 (17), P46 (5), P47 (11), P48 (3), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1795), P54 (39), P55 (3), P56 (194), P57 (3), P58 (75), P59 (15), P60 (4), P61 (1002), P62 (276), P63 (41), P64 (32), P65 (27), P66 (3), P67 (9240), P68 (26), P69 (2), P70 (86), P71 (56), P72 (32), P73 (2), P74 (1), P75 (14), P76 (4), P77 (1), P78 (186), P79 (13), P80 (1), P81 (6), P82 (107), P83 (9300), P84 (558), P85 (445), P86 (1118), P87 (13), P88 (2), P89 (20), P90 (11), P91 (36), P92 (28), P93 (310), P94 (4), P95 (4), P96 (8), P97 (7), P98 (51), P99 (5), P100 (1), P101 (2), P102 (16), P103 (6), P104 (33), P105 (1), P106 (1), P107 (1), P108 (1), P109 (3), P110 (1), P111 (1), P112 (1), P115 (1), P116 (1), P117 (1), P118 (2), P119 (32), P120 (2), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (1894), P138 (10), P139 (3), P140 (3264), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1).

This was the only full run of this commit, on a debug build, by a tester who had written none of the features. The machine's load was about 50 on 32 cores. These were tested only once: P8, P9, P21, P24, P41, P50, P51, P52, P74, P77, P80, P100, P105, P106, P107, P108, P110, P111, P112, P115, P116, P117, P121, P134, P136, P141, P143, P144, P148, P149, P150, P152.
P113 and P114 had lost their checks when imports began to copy. P137 is judged on the 11 KiB behind a used ring, P140 only where there is room, and P145 on a count of bytes and on "safe to power off".

Two checks were wrong in trial runs before this one, and neither report was the product's.

| old check | why it was wrong | new check |
| --- | --- | --- |
| P119: `evacuate --prepare` is refused until `upgrade finish`. | That was new in version 9, which is now the older one. | `disk attach --successor` and `disk import --move` exit 1 before it, and 0 after it. |
| The first draft of P151: a name that two live disks claim opens neither. | rollbacks.md lets a disk that was made since the last cold start keep its name. | Both cases are played. |

### A paused controller that vanished

An earlier storm lost its controller 3 s into a pause, with nothing in the log. The agents had had no answer for those 3 s, and then had resets. A stopped process runs no code and ends only by SIGKILL, so it did not end by itself.
The kernel had killed nothing for lack of memory since its boot, and its log had been overwritten by then. The storm cut another host's power within 0.1 s of that moment, but signals only that host's own processes, and the same seed drew
the same faults twice more with no such end. **The sender is unknown.** Much else ran on that machine. The storm had failed before it asked for the exit status, so it now judges the daemons as soon as a round's faults have ended.

### A second writer that was none

`torture --upgrade-from` reported `SecondWriter` after it had lost the registry. It had started the new controller on the empty store, which the runbook warns against, so the agents of version 9 were refused and looked silent.
The registry then named an owner that had no copy, and showed it as not serving. The history has acknowledged writes to only one host's own copy, the real owner's, and every write to another's was refused or unanswered. The other agents logged no
start as owner of those disks. So the report compared the one writer with a wrong record. [Torture now follows the runbook](unexplained-reports.md).

That record also had the size 0, and `follow/` opened as an empty disk. That became [review 1010](bugs/review-1010-export-with-a-forgotten-size.md).

## 8cda605a, on 2027-01-08 at 13:08

The parts were trial-upgrades, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P2, P4, P5, P6, P7, P8, P9, P10, P11, P12, P13, P14, P15, P16, P17, P18, P19, P20, P21, P22, P23, P24, P25, P26, P27, P28, P29, P30, P31, P32, P33, P34, P35, P36, P37, P38, P39, P40, P41, P42, P43, P44, P45, P46, P47, P48, P49, P50, P51, P52, P53, P54, P55, P56, P57, P58, P59, P60, P61, P62, P63, P64, P65, P66, P67, P68, P69, P70, P71, P72, P73, P74, P75, P76, P77, P78, P79, P80, P81, P84, P85, P86, P87, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P109, P110, P111, P112, P114, P115, P116, P117, P118, P120, P121, P122, P123, P124, P125, P126, P127, P128, P129, P130, P131, P132, P133, P134, P135, P136, P137, P139, P141, P142, P143, P144, P145, P146, P147, P149, P150, P151, P152.
- **Held,** with the number of tests: P1 (15776), P3 (15768), P82 (16), P83 (11781), P113 (8), P119 (32), P138 (2), P140 (4069), P148 (1).

This run was made only for a new check of P113, which tries QEMU's lock. P114 is still in no trial, but three stories of reverted files in `lab/defects` passed on this build with `in-place`.

## 94180d7d, on 2027-01-08 at 13:15

The parts were storm, libvirt, trials, strict, drills, with the seed 3 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P7, P31, P114.
- **Held,** with the number of tests: P1 (172330), P2 (123578), P3 (172319), P4 (62184), P5 (123644), P6 (123578), P8 (1), P9 (1), P10 (1415), P11 (11883), P12 (61480), P13 (1483), P14 (9446), P15 (127), P16 (62106), P17 (62137), P18 (49), P19 (298), P20 (54), P21 (4), P22 (595), P23 (14), P24 (1), P25 (55), P26 (221447), P27 (220295), P28 (9), P29 (15), P30 (16), P32 (4), P33 (5904), P34 (3), P35 (2), P36 (732), P37 (114), P38 (9967), P39 (696), P40 (68), P41 (1), P42 (78), P43 (4), P44 (220295), P45 (33), P46 (7), P47 (9), P48 (11), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1398), P54 (13), P55 (1), P56 (225), P57 (3), P58 (70), P59 (17), P60 (4), P61 (183), P62 (948), P63 (47), P64 (39), P65 (31), P66 (6), P67 (6019), P68 (31), P69 (2), P70 (158), P71 (115), P72 (45), P73 (2), P74 (5), P75 (15), P76 (2), P77 (1), P78 (198), P79 (14), P80 (1), P81 (6), P82 (135), P83 (9563), P84 (809), P85 (639), P86 (1408), P87 (14), P88 (2), P89 (20), P90 (11), P91 (36), P92 (28), P93 (310), P94 (4), P95 (4), P96 (4), P97 (14), P98 (51), P99 (5), P100 (1), P101 (2), P102 (16), P103 (6), P104 (73), P105 (1), P106 (1), P107 (1), P108 (1), P109 (3), P110 (1), P111 (1), P112 (1), P113 (8), P115 (4), P116 (1), P117 (1), P118 (2), P119 (32), P120 (1), P121 (1), P122 (8), P123 (4), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (4552), P138 (6), P139 (6), P140 (3345), P141 (2), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1).

The run at d17cd09a had passed, and this one was made because the fix of review 960 came after it. P7 and P31 depend on what is drawn, and last held at d17cd09a.

## 2c888fdd, on 2027-01-08 at 14:08

The parts were storm, libvirt, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P114.
- **Held,** with the number of tests: P1 (235359), P2 (181603), P3 (235510), P4 (74364), P5 (181668), P6 (181603), P7 (2), P8 (1), P9 (1), P10 (898), P11 (15017), P12 (107493), P13 (1847), P14 (15589), P15 (104), P16 (74116), P17 (74146), P18 (40), P19 (266), P20 (45), P21 (1), P22 (727), P23 (15), P24 (1), P25 (43), P26 (259500), P27 (257840), P28 (15), P29 (16), P30 (16), P31 (2), P32 (4), P33 (10764), P34 (3), P35 (2), P36 (726), P37 (120), P38 (10794), P39 (697), P40 (141), P41 (1), P42 (85), P43 (4), P44 (257840), P45 (26), P46 (4), P47 (13), P48 (7), P49 (5), P50 (1), P51 (1), P52 (1), P53 (2108), P54 (52), P55 (4), P56 (197), P57 (3), P58 (64), P59 (14), P60 (4), P61 (1013), P62 (260), P63 (56), P64 (38), P65 (33), P66 (3), P67 (10864), P68 (62), P69 (2), P70 (159), P71 (108), P72 (55), P73 (2), P74 (3), P75 (16), P76 (4), P77 (1), P78 (204), P79 (15), P80 (1), P81 (6), P82 (122), P83 (13075), P84 (768), P85 (619), P86 (1428), P87 (15), P88 (2), P89 (20), P90 (11), P91 (36), P92 (28), P93 (310), P94 (4), P95 (4), P96 (8), P97 (7), P98 (51), P99 (5), P100 (1), P101 (2), P102 (16), P103 (6), P104 (58), P105 (1), P106 (1), P107 (1), P108 (1), P109 (3), P110 (1), P111 (1), P112 (1), P113 (8), P115 (1), P116 (1), P117 (1), P118 (2), P119 (32), P120 (2), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (1760), P138 (10), P139 (3), P140 (4502), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1).

## 262155ac-dirty, on 2027-01-08 at 17:13

The parts were storm, libvirt, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: trial-fleet.

- **Broken:** none.
- **Not checked:** P114, P153, P154, P155, P156, P157, P158, P159, P160, P161, P162, P163, P166, P167, P168, P169, P170, P172, P173.
- **Held,** with the number of tests: P1 (191837), P2 (132609), P3 (191904), P4 (69150), P5 (132677), P6 (132609), P7 (1), P8 (1), P9 (1), P10 (904), P11 (12935), P12 (63719), P13 (1659), P14 (13653), P15 (69), P16 (68898), P17 (68924), P18 (33), P19 (174), P20 (41), P21 (1), P22 (667), P23 (13), P24 (1), P25 (29), P26 (243361), P27 (242173), P28 (7), P29 (14), P30 (16), P31 (1), P32 (4), P33 (9438), P34 (3), P35 (2), P36 (681), P37 (106), P38 (9863), P39 (645), P40 (195), P41 (1), P42 (73), P43 (4), P44 (242173), P45 (17), P46 (5), P47 (6), P48 (8), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1858), P54 (39), P55 (3), P56 (195), P57 (3), P58 (70), P59 (15), P60 (4), P61 (1131), P62 (258), P63 (45), P64 (22), P65 (28), P66 (3), P67 (9529), P68 (40), P69 (2), P70 (133), P71 (92), P72 (40), P73 (2), P74 (1), P75 (14), P76 (3), P77 (1), P78 (199), P79 (13), P80 (1), P81 (6), P82 (132), P83 (14368), P84 (540), P85 (441), P86 (1206), P87 (13), P88 (2), P89 (20), P90 (11), P91 (36), P92 (28), P93 (393), P94 (4), P95 (8), P96 (8), P97 (7), P98 (55), P99 (5), P100 (1), P101 (2), P102 (16), P103 (6), P104 (64), P105 (1), P106 (1), P107 (1), P108 (1), P109 (3), P110 (1), P111 (1), P112 (1), P113 (12), P115 (1), P116 (1), P117 (1), P118 (2), P119 (48), P120 (2), P121 (2), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (1763), P138 (11), P139 (3), P140 (4952), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1), P164 (1), P165 (1), P171 (1).

## 0565d8c4, on 2027-01-08 at 17:19

The parts were trial-fleet, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P2, P4, P5, P6, P7, P8, P9, P10, P11, P12, P13, P14, P15, P16, P17, P18, P19, P20, P21, P22, P23, P24, P25, P26, P27, P28, P29, P30, P31, P32, P34, P35, P36, P37, P39, P40, P41, P42, P43, P44, P45, P46, P47, P48, P49, P50, P51, P52, P53, P54, P55, P56, P57, P58, P59, P60, P61, P62, P63, P64, P65, P66, P67, P68, P69, P70, P71, P72, P73, P74, P75, P76, P77, P79, P80, P81, P82, P83, P84, P85, P86, P87, P88, P89, P90, P91, P92, P93, P94, P95, P96, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P107, P108, P110, P111, P112, P113, P114, P115, P116, P117, P118, P119, P120, P121, P122, P123, P124, P125, P126, P127, P128, P129, P130, P131, P132, P133, P134, P135, P136, P137, P138, P139, P140, P141, P142, P143, P144, P145, P146, P147, P148, P149, P150, P151, P152, P157, P158, P160.
- **Held,** with the number of tests: P1 (58408), P3 (57575), P33 (481), P38 (5), P78 (66), P109 (5), P153 (329), P154 (506), P155 (487), P156 (3), P159 (2), P161 (7), P162 (4), P163 (1), P164 (4), P165 (4), P166 (1), P167 (1), P168 (1), P169 (1449), P170 (4), P171 (2), P172 (3), P173 (2).

## 46f3233e, on 2027-01-08 at 19:57

The parts were storm, libvirt, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** P182 (in trial-limping).
- **Not checked:** none.
- **Held,** with the number of tests: P1 (216719), P2 (122924), P3 (215884), P4 (69581), P5 (122984), P6 (122924), P7 (6), P8 (1), P9 (1), P10 (952), P11 (12863), P12 (53441), P13 (1308), P14 (11062), P15 (62), P16 (69489), P17 (69524), P18 (28), P19 (154), P20 (47), P21 (1), P22 (408), P23 (15), P24 (1), P25 (25), P26 (250819), P27 (250351), P28 (8), P29 (16), P30 (16), P31 (1), P32 (4), P33 (8134), P34 (3), P35 (2), P36 (564), P37 (98), P38 (7286), P39 (535), P40 (65), P41 (1), P42 (68), P43 (4), P44 (250351), P45 (20), P46 (6), P47 (9), P48 (5), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1499), P54 (39), P55 (3), P56 (142), P57 (3), P58 (66), P59 (14), P60 (4), P61 (838), P62 (392), P63 (47), P64 (30), P65 (21), P66 (3), P67 (7899), P68 (5), P69 (2), P70 (125), P71 (83), P72 (31), P73 (2), P74 (1), P75 (14), P76 (3), P77 (1), P78 (267), P79 (13), P80 (1), P81 (6), P82 (99), P83 (3745), P84 (471), P85 (382), P86 (1108), P87 (30), P88 (2), P89 (20), P90 (11), P91 (18), P92 (14), P93 (399), P94 (4), P95 (4), P96 (4), P97 (7), P98 (39), P99 (5), P100 (1), P101 (4), P102 (8), P103 (3), P104 (64), P105 (1), P106 (1), P107 (1), P108 (1), P109 (6), P110 (1), P111 (1), P112 (1), P113 (4), P114 (4), P115 (1), P116 (1), P117 (1), P118 (2), P119 (16), P120 (1), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (2289), P138 (5), P139 (3), P140 (1294), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1), P153 (172), P154 (349), P155 (339), P156 (5), P157 (6), P158 (139), P159 (1), P160 (25), P161 (4), P162 (2), P163 (1), P164 (1), P165 (1), P166 (1), P167 (1), P168 (1), P169 (1005), P170 (2), P171 (1), P172 (3), P173 (1), P174 (2), P175 (10), P176 (3), P177 (1), P178 (357), P179 (1), P180 (6), P181 (1), P183 (5), P184 (1), P185 (1), P186 (1), P187 (2), P188 (2), P189 (16), P190 (4), P191 (3), P192 (1), P193 (2), P194 (2).

## d232ac75, three new stories of the trial `limping`

They were played once, at a load of about 350 on 32 cores. Two held, and so did the trials `copies`, `security`, `storage` and `upgrades`. `standbys_drive_hangs` broke two promises.

- **P180.** A standby that limped raised no `standby_error`. That was [review 1370](bugs/review-1370-a-limping-standby-raised-no-alert.md), which has been fixed.
- **P179.** The guest stalled for 0.93, 1.20 and 1.16 s, where the trial allows 1 s. Its witness waited 0.07 s at most. The hung drive was noticed each time, and the new epoch then took 0.11, 0.27 and 0.24 s.
  The likely cause is the load, but that was not shown. **Nothing was fixed,** and the limit is unchanged.

## d232ac75, on 2027-01-08 at 23:19

The parts were openstack, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P1 to P194, P202 and P203.
- **Held,** with the number of tests: P195 (4), P196 (29), P197 (3), P198 (4), P199 (7), P200 (1), P201 (1), P204 (1), P205 (2), P206 (1), P207 (1).

This was that part's first run, and took 45 minutes. All 53 scenarios passed. Tempest passed 180 tests and skipped 26. It was not repeated on afe9c880, which has two more fixes for slow standbys.

## afe9c880, on 2027-01-08 at 23:26

The parts were storm, libvirt, trials, strict, drills, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** none.
- **Not checked:** P195, P196, P197, P198, P199, P200, P201, P202, P203, P204, P205, P206, P207.
- **Held,** with the number of tests: P1 (229817), P2 (112453), P3 (228983), P4 (65758), P5 (112516), P6 (112453), P7 (6), P8 (1), P9 (1), P10 (899), P11 (12065), P12 (46799), P13 (1120), P14 (11682), P15 (74), P16 (65662), P17 (65685), P18 (43), P19 (188), P20 (35), P21 (1), P22 (314), P23 (17), P24 (1), P25 (28), P26 (231737), P27 (231059), P28 (8), P29 (18), P30 (13), P31 (1), P32 (3), P33 (8261), P34 (3), P35 (2), P36 (558), P37 (70), P38 (7529), P39 (517), P40 (116), P41 (1), P42 (80), P43 (4), P44 (231059), P45 (13), P46 (8), P47 (11), P48 (9), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1490), P54 (39), P55 (3), P56 (115), P57 (3), P58 (94), P59 (15), P60 (4), P61 (947), P62 (398), P63 (37), P64 (20), P65 (24), P66 (3), P67 (8023), P68 (25), P69 (2), P70 (112), P71 (86), P72 (29), P73 (2), P74 (1), P75 (16), P76 (4), P77 (1), P78 (287), P79 (16), P80 (1), P81 (6), P82 (127), P83 (7715), P84 (539), P85 (430), P86 (1180), P87 (35), P88 (2), P89 (20), P90 (11), P91 (18), P92 (14), P93 (714), P94 (4), P95 (4), P96 (4), P97 (7), P98 (39), P99 (5), P100 (1), P101 (4), P102 (16), P103 (6), P104 (58), P105 (1), P106 (1), P107 (1), P108 (1), P109 (6), P110 (1), P111 (1), P112 (1), P113 (8), P114 (4), P115 (1), P116 (1), P117 (1), P118 (2), P119 (32), P120 (1), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (2377), P138 (6), P139 (3), P140 (2661), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (1), P153 (209), P154 (368), P155 (358), P156 (5), P157 (6), P158 (145), P159 (1), P160 (25), P161 (4), P162 (2), P163 (1), P164 (1), P165 (1), P166 (1), P167 (1), P168 (1), P169 (1062), P170 (2), P171 (1), P172 (3), P173 (1), P174 (2), P175 (10), P176 (3), P177 (1), P178 (361), P179 (4), P180 (8), P181 (1), P182 (5), P183 (5), P184 (1), P185 (1), P186 (1), P187 (2), P188 (2), P189 (16), P190 (5), P191 (3), P192 (1), P193 (2), P194 (2).

The load was about 280. A hung drive stalled its guest for 0.83, 0.88 and 0.90 s, which does not undo the breach of P179 above. A run on an earlier build had been stopped after two minutes, with no breach.

## 17bd8a10, on 2027-01-09 at 22:31

This run followed the bug round's fixes, and was made by a model that had not written them. It used debug builds, at a load of 35 to 220 on 32 cores. Later commits, such as a71115a2, were not run.
It had four storms, four runs of `strict`, all nine drills at the scale 2, all nine trials and both clusters of `libvirt`. A separate load, with a checker of its own, ran four times and added failed flushes, full drives and an upgrade from 805ffc35.

There were 564 counted faults: 53 in the storms, 124 power cuts in `strict`, 158 in the drills and 229 in that load. The trials and `libvirt` do not count theirs.
The drills recorded 203,096 acknowledged writes, 22,886 refused ones and 8,311 flushes, the load 168,181 requests, and the storms 998 commands. **No flushed write was lost, no read was wrong, and no disk had two writers.**

| promises | result |
| --- | --- |
| P89, P29 | **Broken by the product, and new since 805ffc35.** If the source's libvirtd is killed just as the destination's QEMU starts, `vm move` does not end. The guest runs on at the source, and the destination keeps a paused domain. The check reported P89. P29 is added because that move is an evacuation. |
| P179 | **Broken.** A standby's hung drive stalled its guest for 1.15 to 1.33 s, where the trial allows 1 s. Played alone at a load of 35 to 65, it was 0.82 to 0.88 s, and 0.84 to 0.92 s on 805ffc35. The likely cause is the load, but that was not shown. |
| P93 | **Reported once in 728 tests.** The role `cinder` is meant to use `POST /v1/cinder/report`, but the trial and the table in security.md both lacked that. fa54c348 adds it, and the trial was not repeated. |
| P54, P55 | Not checked. `standby_is_damaged` gives up unless it can read its damage back, which checksums probably prevent now. |
| P195 to P207 | Not checked, because `openstack` was not run. |
| the other 188 | Held, some in only one test. P1 had 433,447 tests, P5 233,633, P11 22,310, P16 146,155, P17 146,212, P36 1,305, P39 1,227 and P40 202. |

The move first hung by chance in the story `migration`, for over five minutes, until that cluster ran out of time. Its other stories held in a second run. An aimed kill then hung 3 of 3 moves, and 0 of 3 on 805ffc35. No alert had come after 50 s.
`virsh destroy` on the destination lets the move complete. By reading, `receive` in `crates/libvirt/src/tasks/migration.rs` waits without a limit for an incoming migration that libvirt never ends. The likely origin is the tunnel of 386e6882, which was not bisected.

Three other failures were the check's own:

- The trial `guests` stopped in `owner_loses_power`, twice. It dropped a connection on TCP and then booted on vhost-user, which now takes `disk attach --new`. With an orderly disconnection, as in fa54c348, the whole trial held.
- The separate load saw one EIO, 14 ms into a power cut. Its rig does not wait for the agent to stop before it cuts the drive off.
- The first tries of the drills did not start, because their executable was older than 75f36b27.

## 121d05f1, on 2027-01-10 at 05:46

This run was made by a model that had not written the code. It used unoptimised debug builds and the seed 1, at a load of 60 to 490 on 32 cores. It had both storms, both clusters of `libvirt`, `strict`,
all nine drills, and every trial but `security`. Of `fleet` it had the nine stories that start no patch. The storms made 21 faults, and `strict` made 50 power cuts. Its script made 93 more on ext4, XFS and Btrfs.
**No flushed write was lost, no read was wrong, and no disk had two writers.**

| promises | result |
| --- | --- |
| P78 | **Broken in two runs of the torture rig with `--upgrade-from` 7fea7fea, and not explained.** See below. It held in the drills, the trials and the storms. |
| P166 | **Broken by the product,** in `fleet`, and also in 7fea7fea. [It is fixed.](bugs/stale-copy-stays-after-a-wait-in-vain.md) |
| P31, P66, P91 to P97, P99, P120, P121, P139, P141, P153 to P156, P158 to P160, P191, P193 to P207 | Not checked by this run. |
| the other 168 | Held, some in only one test. P1 had 151,565 tests, P5 80,361, P11 9,709, P16 49,814, P26 181,827, P36 351 and P83 2,831. |

P208 to P225 were added after this run, and no part judges them yet. A separate story showed that [an imported file with a bad sector was never served](bugs/imported-file-with-a-bad-sector-is-never-served.md), which is fixed too.

The first run of the torture rig used `--mix flips`. A disk did not recover within 30 s in the second round, while every daemon still ran 7fea7fea. The second run used the usual mix, and upgraded three of its four agents.
It had 97 faults, 128 handoffs, 17 promotions and 220,919 writes, and recovered from 22 rounds. After the 23rd, one disk recovered in 35 s, and another not in time. That one kept serving bursts of thousands of requests,
behind which reads waited for over 5 s. The likely cause is the load, but that was not shown.

The drill `evacuations` judged four hosts that were called safe and one return, under writing guests. `tidewater demo --rollout` rebooted its three hosts unattended, and verified all 33,580 writes.

Three failures were the check's own:

- Both runs of `strict` reported P78. The rig truncated each changed file to its own length, which frees an image's seal, so the agent took the image for an overwritten one. Both held after 5522825b.
- `standby_is_damaged` again gave up before it tested P54 and P55. Its damage now keeps the block's checksum, and both promises held on the later build, in 78 and 6 tests.
- The first try of `upgrades` did not start, because it ran from a copy of the tree without its history.

One storm, `strict`, the trials `upgrades` and `storage`, and the drills `evacuations` and `failovers` were repeated on 0f1c1b2e with the fix for P166. All 69 promises that they tested held, and so did the story of P166.

### What became of that run's open questions

**P78 under the torture rig** was the load, passed on by a rule of the product's. A new connection's first request waits for the writes that older connections have begun, as P9 needs.
In the record, each of the three reads that was given up after 5 s had been sent behind 280 to 344 such writes. Those were answered at about 45 a second throughout, and ended 0.3 to 2.3 s after the rig had given up.
On a drive with a delay of 5 ms, a first read waited 0.57 s behind 100 writes and 1.46 s behind 300, while an older connection's read took 0.01 s. 7fea7fea gave the same times.
So the wait is one queue of the drive's time, and nothing hung. The disk that recovered in 35 s had no such read, and its lateness is not explained beyond the load.

**The story of review 42 had gone blind.** It looked for the old bytes, but the lost block now fails its checksum. The flush still succeeds, so the limit stands. The story now takes any read but the new bytes for a loss.

## The second reading of the changes in file format 7

Before each change to storage or to a stream was merged, somebody who had not written it read it, and then put faults beside its weakest steps. That came to over 600 power cuts. These are the finds, which are all fixed.

| what was found | how | its test |
| --- | --- | --- |
| An older image was served after a move, if its owner had stored no write in its epoch (P212). | the trial `damage` | that trial |
| A backup read new data after an older or shortened layer had been put back (P70). | reading | the trial `history` |
| Pruning deleted the last backup of a disk that had left its VM (P262). | reading | the archive's own tests |
| A caller's clock let a deleted disk's certificate open its namesake (P92). | reading | `old_certificate_opens_a_namesake.py` |
| A kill in a long trim made sound blocks fail their checksums (P5). | reading | `kill_in_a_long_trim.py` |
| A plain writer stalled for 40 s under handoffs that followed each other (P56). | a story | `plain_writers_take_turns.py` |
| A prepared move to a disk's standby never got `ready` (P31). | the torture rig | the trial `returns` |

The same run of the torture rig reported `MoveFaked` by its own error. It deletes the disks that a restore has brought back, and did not record that order, which rightly ends a move.

The 25 stories of fixed defects that need the cloud, and the 122 that need VMs, all pass. Most ran on 6d85be04.

## 628be9e5, on 2027-01-10 at 09:53

The parts were trial-fleet, storm, libvirt, stories, strict, drills, trial-archives, trial-clocks, trial-copies, trial-damage, trial-guests, trial-history, trial-operations, trial-returns, trial-security, trial-storage, trial-upgrades, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** P26 (in drill-fences), P71 (in trial-storage), P72 (in trial-storage), P102 (in trial-storage).
- **Not checked:** P157, P174, P175, P176, P177, P178, P179, P180, P182, P183, P184, P185, P186, P187, P188, P189, P190, P195, P196, P197, P198, P199, P200, P201, P202, P203, P204, P205, P206, P207, P220.
- **Held,** with the number of tests: P1 (161403), P2 (93277), P3 (160075), P4 (53260), P5 (93313), P6 (93277), P7 (3), P8 (2), P9 (1), P10 (653), P11 (11404), P12 (40066), P13 (709), P14 (8335), P15 (57), P16 (53218), P17 (53234), P18 (22), P19 (152), P20 (69), P21 (2), P22 (367), P23 (12), P24 (1), P25 (14), P27 (187973), P28 (10), P29 (13), P30 (9), P31 (6), P32 (4), P33 (6035), P34 (3), P35 (2), P36 (442), P37 (70), P38 (5048), P39 (417), P40 (96), P41 (1), P42 (62), P43 (4), P44 (187971), P45 (13), P46 (3), P47 (7), P48 (2), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1030), P54 (14), P55 (1), P56 (91), P57 (3), P58 (61), P59 (14), P60 (4), P61 (376), P62 (317), P63 (35), P64 (17), P65 (18), P66 (3), P67 (5445), P68 (69), P69 (2), P70 (112), P73 (2), P74 (1), P75 (13), P76 (3), P77 (1), P78 (203), P79 (12), P80 (1), P81 (6), P82 (72), P83 (3430), P84 (403), P85 (316), P86 (969), P87 (12), P88 (2), P89 (20), P90 (11), P91 (18), P92 (15), P93 (798), P94 (4), P95 (4), P96 (4), P97 (7), P98 (47), P99 (5), P100 (1), P101 (2), P103 (2), P104 (56), P105 (1), P106 (1), P107 (1), P108 (1), P109 (6), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (2), P116 (1), P117 (1), P118 (2), P119 (6), P120 (1), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (2009), P138 (5), P139 (3), P140 (1064), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (2), P153 (364), P154 (710), P155 (700), P156 (5), P158 (82), P159 (1), P160 (25), P161 (4), P162 (2), P163 (1), P164 (1), P165 (1), P166 (1), P167 (1), P168 (1), P169 (2088), P170 (2), P171 (1), P172 (3), P173 (1), P181 (2), P191 (3), P192 (1), P193 (2), P194 (2), P208 (6), P209 (1), P210 (3), P211 (2), P212 (831), P213 (1), P214 (1), P215 (4), P216 (2), P217 (6), P218 (2), P219 (2), P221 (1), P222 (2), P223 (72), P224 (1), P225 (1), P240 (6), P241 (2), P242 (16), P243 (3), P260 (24), P261 (18), P262 (4), P263 (2), P264 (8).

This run was made by somebody who had not written the code, on debug builds at a load of 100 to 360 on 32 cores. **No flushed write was lost, no read was wrong, and no disk had two writers.**
The trial `limping` ran beside it in two halves. It adds P157, P174 to P178, P180, P182, P184 to P186, P189 and P190 to those that held. That leaves P195 to P207 and P220 unchecked. No failed run was repeated to make it pass.

| report | what it was |
| --- | --- |
| P26: two writes on the plain export of an attached disk got EIO during a handoff, and not a refusal. | **Open.** By reading, it is the proxy's rule for a write that is refused after an earlier try had no answer, which 7fea7fea has too. P26 and the drill allow no such error. It was not reproduced. |
| P71, P72, P102: `backup end` exited 0 after a crash. | The trial's error. It read the export once just after the restart, and took it for lost, but a backup now outlasts a crash. It now waits 10 s, and also compares what it reads. All three then held. |
| P179, P183: two guests stalled for 1.8 s when a host failed. | **Open.** A guest that no fault concerned stalled for 0.11 s. Three hangs of a standby's drive gave 1.7 to 2.2 s, but were not judged, as that guest had stalled too. At a load of 40 those hangs gave 0.82 to 0.87 s, as on 7fea7fea. The failure of a host was not repeated. |
| P87: `drive_slow` still fired 90 s after the repair. P187, P188: the wrong cause of slowness was shown. | Broken at the peak of the load, which is the likely cause. That was not shown. |
| P78: under the torture rig with the seed 26, two disks did not recover in 30 s. | Also at the peak. One's move said that the processor limited it, and it completed soon afterwards. |

The torture rig's usual mix passed with the seed 31, as did `rollbacks` and `failovers`, and `caches` with an upgrade from 7fea7fea.

## What became of that run's open questions

Each story was played once more, unchanged, on 229de482. The first three had six cores to themselves, and the others ran at a load of 40 to 140.

| report | result |
| --- | --- |
| P179, P183 | Held. A frozen standby's host stalled two guests for 0.72 s, and four other failures stalled none for over 0.02 s. |
| P179, with a hung drive | Held, at 0.82 to 0.85 s. |
| P187, P188 | Held. |
| P87 | Held through all three relapses. |
| P78, torture's seed 26 | Passed. A seed does not fix the timing, so this does not prove that the load was the cause. |
| P208, with bad sectors under an image and its state | Not reproduced. A bad block under the state, the log or the checksums' log stopped no drive, on ext4 or XFS. One bad range that spans two files may have hit the file system's own blocks, but that is a guess. |

So the promises about time hold on a machine with spare processors, and not at a load of ten times its cores.

## The second reading of snapshots, soaks and the faster paths

| what was found | how | what became of it |
| --- | --- | --- |
| A forced older image overwrote a standby that was silent or behind, and a flushed write was lost (P8). | reading, then a story | [fixed](bugs/older-image-in-a-quiet-epoch.md) |
| A late helper could write a standby's new frames into its older segment, and lose flushed writes (P1). | reading | fixed before it was merged, with the mutant `late-helper` |
| A standby that had lost its snapshots was not sent them again, and no alert fired (P271). | reading, then the trial | fixed before it was merged |
| One rotten block under a snapshot kept a standby from being mended and promoted (P243). | the trial `snapshots` | the same |
| Snapshots were sent outside `--limit` and `bytes_sent` (P22, P25). | reading, then the trial | the same |
| An audit outlasted a restart of its replica. | reading | the same |
| A standby could renew a snapshot between a repair's finding and its mending. | reading | the owner now offers none to a replica that differs |
| The simulated drive's durable write synced its whole file, so a mutant survived. | `lab/mutants` | see below |

Nothing was found in 21 reverts beside a fault, in about 14 partial restores of an owner's files, in the hold on an imported file, or in five upgrades from 7fea7fea with a rollout, moves and backups under way.
Waves kept their soaks and halted for deaths and reboots that no leader had seen, before and after their soaks were rewritten.

Three changed tests had become looser. The log's test of damage left out the stamps after its last record, and no test bounded a standby's return exactly. Both are mended. The dashboard's cap on alerts had lost its only test, and has a new one.

Of the 36 mutants that were new or changed between 7fea7fea and 3b406592, 33 were caught at once. `written-behind-unsynced` was caught only once a simulated durable write covered just its own sectors, as a forced write on a real drive does.
All 318 tests of the simulation pass on that stricter drive. The other two, and ten that came later, were caught on fcd3896c.
Each mutant's test was run only with its flaw, and the 38 unchanged mutants were only seen to apply.

## 3b406592, on 2027-01-10 at 12:10

This run was made by a model that had not written the code, on debug builds at a load of 80 to 110 on 32 cores, with the seed 1 and the scale 1. It had both storms, `strict`, all nine drills, libvirt's migrations, and every trial but `limping`.
Every cluster finished, and none was repeated. **No flushed write was lost, no read was wrong, and no disk had two writers.**
That commit lacks the later changes to reports, to audits and comparisons, and to the saving of old blocks.

- **Broken:** none.
- **Not checked:** P90, P124, P126, P157, P174 to P180, P182 to P188, P190, P195 to P207, P213, P214, P216, P218, P220 to P222 and P224.
- **Held,** with the number of tests: P1 (230571), P2 (126144), P3 (230098), P4 (73511), P5 (126211), P6 (126144), P7 (4), P8 (2), P9 (1), P10 (603), P11 (13833), P12 (52733), P13 (1680), P14 (14256), P15 (87), P16 (73422), P17 (73452), P18 (28), P19 (200), P20 (70), P21 (2), P22 (532), P23 (17), P24 (1), P25 (35), P26 (260628), P27 (259983), P28 (13), P29 (16), P30 (12), P31 (9), P32 (6), P33 (11017), P34 (3), P35 (2), P36 (655), P37 (126), P38 (9797), P39 (625), P40 (170), P41 (6), P42 (72), P43 (4), P44 (259982), P45 (27), P46 (7), P47 (7), P48 (9), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1995), P54 (28), P55 (2), P56 (186), P57 (3), P58 (69), P59 (14), P60 (4), P61 (856), P62 (256), P63 (46), P64 (37), P65 (18), P66 (3), P67 (10701), P68 (104), P69 (2), P70 (183), P71 (96), P72 (46), P73 (2), P74 (6), P75 (16), P76 (4), P77 (1), P78 (296), P79 (15), P80 (1), P81 (6), P82 (79), P83 (31443), P84 (628), P85 (515), P86 (1271), P87 (16), P88 (2), P89 (19), P91 (18), P92 (15), P93 (838), P94 (4), P95 (4), P96 (4), P97 (7), P98 (47), P99 (5), P100 (1), P101 (2), P102 (8), P103 (7), P104 (60), P105 (1), P106 (1), P107 (1), P108 (1), P109 (6), P110 (1), P111 (1), P112 (1), P113 (2), P114 (4), P115 (11), P116 (1), P117 (1), P118 (2), P119 (7), P120 (1), P121 (1), P122 (8), P123 (5), P125 (11), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (1748), P138 (5), P139 (3), P140 (1198), P141 (1), P142 (2), P143 (1), P144 (1), P145 (3), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (4), P153 (147), P154 (453), P155 (444), P156 (7), P158 (85), P159 (1), P160 (25), P161 (4), P162 (2), P163 (1), P164 (1), P165 (1), P166 (1), P167 (1), P168 (1), P169 (1302), P170 (2), P171 (1), P172 (3), P173 (1), P181 (1), P189 (16), P191 (3), P192 (1), P193 (2), P194 (2), P208 (8), P209 (1), P210 (3), P211 (2), P212 (1), P215 (4), P217 (3), P219 (1), P223 (41), P225 (1), P240 (9), P241 (2), P242 (16), P243 (5), P260 (36), P261 (27), P262 (7), P263 (2), P264 (8), P270 (396), P271 (38), P272 (7), P273 (4), P274 (6), P275 (20).

Some of the unchecked ones held on earlier commits of that day. `openstack-sample` held P195 to P201 and P204 to P206 on 53423bf7. On 229de482, a lost reply under real libvirt held P220, and the stories above held P174, P178 to P180, P183, P187 and P188.

A run of eleven clusters on 53423bf7 reported P208, because a failed flush had raised no alert. That was the trial's error: the kernel's log shows that XFS had shut itself down, and the replayer had mounted it again within 0.1 s.
The trial now asks that log, and then checks the replay and the data instead.

## The second reading of the reworded promises and of changed tests

This is of b108e9c6, by a reader who had written none of it.

| what was read | verdict |
| --- | --- |
| Every promise, against its wording in 7fea7fea | Nearly all were only shortened, or are stronger. P40, P84, P86, P113, P121, P140, P173 and P193 are narrower on purpose. The changelog described those changes without naming the promises, and now names them. |
| P21 and P80 | P21 had lost its "only", and P80 had come to say that nothing but a command or a timer ends a wait, which a returning host also does. Both have their old sense again. |
| The trial `drive_stays_stopped` | **It had become looser.** It excused a replay whenever the kernel logged a "Log I/O Error" for that XFS. But `xfs_io -x -c shutdown` logs just that too, after the line "User initiated shutdown received". So a replayer that shut down an XFS with an operator's file would have passed. The trial now excuses only an error that comes before any such line. |
| The rule in `lab/formats` that a JSON variant may gain a field | As strict as the rule for structs. It allows one last field with `default` and `skip_serializing_if`, and none in a positional encoding. Its one use, a template's `snapshot`, is set only after `upgrade finish`. |
| The move of the stories, which deleted one faulty drive | As strict. The drive that is left has the same code, and three more controls that do nothing while they are zero. The other deleted files were symbolic links. |
| `a_new_owner_whose_directory_was_copied…` | It had never checked that the record was forgotten, since it accepted an audit in place of a comparison. It now forbids the audit, and after a forced start the use of the old image. A new test beside it moves the disk on first. A forced start keeps only the last owner's image, so that test always returns to an image for which there had been a record. With the copying left out it fails, as it should. |

## Checks before the schedules, the start from a common point and the warm leader were merged

On b108e9c6 the storm, `strict`, a drill, the three libvirt parts and every trial ran for one pass each, at a load of 60 to 200 on 32 cores. That was the first run since the rigs had moved, and all of them still worked.

| report | how | what it was |
| --- | --- | --- |
| P184: a guest on a slow drive stalled for 2.48 s during its evacuation, and 0.62 s before. | the trial `limping` | A listed defect, which has since been [fixed](crowded-drives.md). |
| P31: a prepared move stayed `copying`. | the trial `returns` | The trial's error. The story before it had just killed the move's destination. Such hosts are now cordoned first, which a second reader has checked. |
| P54: `disk verify` exited 0 for a damaged standby. | the new trial `leaders` | The trial's error. The block failed its checksum and was mended before the command ended. The damage now keeps its checksum. |
| A plain client wrote after a revert, through a second connection that had been idle. | reading, then a story | Fixed before that change was merged. |
| P47, P240: after a restore between two disks' claims, the alert's command started the other disks from their old owner, and tore the VM. | the new trial `losses` | Fixed before it was merged. Later runs of the trial did not meet that moment again, so only the fixer's own test shows the fix. |
| P271: a repaired standby's own snapshots could not be read, and no alert said so. | the new trial `schedules` | Fixed before it was merged. |
| P78: just after a revert, a new reader through another host hung for 60 s, and `owner_unreachable` fired. | the same | **Open, and not explained.** See below. |

The warm leader, the giving up of a standby that crawls, and two changes to the log were checked mostly by reading, which found nothing. No real agent has met a warm leader in this check, since that needs over 500 hosts.

### The reader that hung after a revert

A VM of two disks had sync standbys, which took a snapshot every second, and had been promoted 9 s before. Its revert exited 0. A plain client then connected through a third host, and its first read got no answer in 60 s.
The owner's streams and the schedule went on, and no daemon logged an error. The alert means that the owner answered neither pings nor new sessions, which suggests a thread that was blocked. Nothing was lost or read wrongly.

It happened once, at a load of about 100, on a build from just before the schedules were merged. About 450 more reverts, of which 221 followed the same steps, did not repeat it, so there is no stack and no story. The trial reports it as P78.

### A lag's alert during an election

On df94e64b the trials `schedules` and `losses` and a storm held, and `leaders` reported P87 at a load of 250. The leader had been cut off, and an owner needed 5.1 s to reach the next one. So `standby_lag` fired for 0.14 s, for a standby that was sound.
P39 and P40 demand that alert once a lag has not been measured for so long, but the trial demands an election without it. The trial is unchanged.

It happened again on fa667314, so in two runs of three. The election takes 3.4 s. A round of reports that begins just before its end hears "no leader" from two controllers, and still waits 2.5 s for the silent one.
Ending that round sooner would avoid the alert. That was not tried. A storm, the drill `failovers` and the trial `copies` held on that commit.

## 93bec039, on 2027-01-10 at 16:00

The parts were openstack-sample, storm, trials, libvirt, strict, drills, stories, with the seed 1 and the scale 1. Clusters that did not finish: none.

- **Broken:** P78 (in trial-losses), P93 (in trial-security).
- **Not checked:** P202, P203, P207.
- **Held,** with the number of tests: P1 (237779), P2 (102689), P3 (236922), P4 (63263), P5 (102746), P6 (102689), P7 (5), P8 (2), P9 (1), P10 (719), P11 (10370), P12 (39509), P13 (1063), P14 (10716), P15 (35), P16 (63190), P17 (63200), P18 (22), P19 (94), P20 (46), P21 (2), P22 (332), P23 (14), P24 (1), P25 (20), P26 (226083), P27 (225536), P28 (4), P29 (14), P30 (628), P31 (11), P32 (7), P33 (7519), P34 (3), P35 (2), P36 (504), P37 (72), P38 (7355), P39 (963), P40 (175), P41 (6), P42 (60), P43 (4), P44 (225535), P45 (14), P46 (202), P47 (10), P48 (4), P49 (5), P50 (1), P51 (1), P52 (1), P53 (1352), P54 (221), P55 (2), P56 (136), P57 (3), P58 (70), P59 (15), P60 (4), P61 (807), P62 (432), P63 (32), P64 (15), P65 (17), P66 (3), P67 (7246), P68 (4), P69 (2), P70 (128), P71 (89), P72 (13), P73 (2), P74 (2), P75 (11), P76 (3), P77 (1), P79 (11), P80 (1), P81 (6), P82 (89), P83 (16446), P84 (302), P85 (244), P86 (919), P87 (37), P88 (2), P89 (21), P90 (11), P91 (18), P92 (15), P94 (4), P95 (4), P96 (4), P97 (7), P98 (47), P99 (5), P100 (1), P101 (4), P102 (8), P103 (10), P104 (70), P105 (1), P106 (1), P107 (1), P108 (1), P109 (6), P110 (1), P111 (1), P112 (1), P113 (1), P114 (2), P115 (11), P116 (1), P117 (1), P118 (2), P119 (7), P120 (1), P121 (1), P122 (8), P123 (5), P124 (2), P125 (11), P126 (6), P127 (4), P128 (4), P129 (2), P130 (6), P131 (3), P132 (4), P133 (3), P134 (1), P135 (2), P136 (1), P137 (2478), P138 (5), P139 (3), P140 (1022), P141 (1), P142 (2), P143 (1), P144 (1), P145 (633), P146 (4), P147 (2), P148 (1), P149 (1), P150 (1), P151 (7), P152 (4), P153 (193), P154 (393), P155 (384), P156 (7), P157 (6), P158 (121), P159 (1), P160 (25), P161 (4), P162 (2), P163 (1), P164 (1), P165 (1), P166 (1), P167 (1), P168 (1), P169 (1122), P170 (2), P171 (1), P172 (3), P173 (1), P174 (5), P175 (10), P176 (3), P177 (1), P178 (363), P179 (4), P180 (8), P181 (2), P182 (5), P183 (5), P184 (1), P185 (1), P186 (1), P187 (2), P188 (2), P189 (11), P190 (5), P191 (3), P192 (1), P193 (2), P194 (2), P195 (1), P196 (1), P197 (1), P198 (1), P199 (3), P200 (1), P201 (1), P204 (1), P205 (2), P206 (1), P208 (12), P209 (1), P210 (3), P211 (2), P212 (1), P213 (1), P214 (1), P215 (8), P216 (2), P217 (3), P218 (2), P219 (1), P220 (1), P221 (1), P222 (2), P223 (42), P224 (1), P225 (2), P240 (13), P241 (3), P242 (16), P243 (14), P260 (36), P261 (27), P262 (7), P263 (2), P264 (8), P270 (686), P271 (174), P272 (7), P273 (4), P274 (8), P275 (22), P280 (44), P281 (25), P282 (11).
This run was made by a model that had written none of the product, on a debug build, at a load of 150 to 300 on 32 cores. No cluster was repeated for it. In it no flushed write was lost, no read was wrong, and no disk had two writers.
**But following up one of its two reports found a loss.** A second reader has checked both changes of the trials.

| report | what it was |
| --- | --- |
| P93: Cinder got 400, and not 403, from three routes of snapshots. | The trial's error. Cinder may now use those routes, and the trial sent an empty body. It now names a disk that is no volume, and a VM, and demands the same refusal. That story then held, with 844 tests. |
| P78: a protected VM was not served after a restore of the registry. | The trial's error. The alert's command waived some dead hosts, the next alert asked for a forced start, and the trial obeyed only once. It now obeys twice. |
| **P1, P47, P240:** after that forced start, the old owner lacked its last flushed writes. | **A loss,** which the recorded run did not reach. It is [fixed](bugs/rewound-standby-lends-old-blocks.md). |

P202 and P203 have no test in this check, and P207 needs all of Tempest.
The whole check was not repeated after that fix, or after the few others that followed 93bec039. Only the story of that loss was played on 75eaa8fb.

### The stories of fixed defects

The suite's own ran with it. Of the others, all 901 plain ones were played once on 93bec039, beside the check above, and 899 passed.

| story | what happened |
| --- | --- |
| `backups/backup_leaves_intent_log_growing.py` | Its guest was too slow at that load to show anything. |
| `durability/slow_sync_standby_is_never_in_sync.py` | Its standby was dropped during the set-up, when both drives became slow at once. That happened in 1 of 20 more plays, and in 2 of 20 with a build from before the rule for crawling standbys. |

Of the 156 with VMs, 74 were played, those about saved memory first, and all passed. The other 82 and the 25 with a cloud were not.
