# The dashboard gave four wrong answers

Date: 2027-01-10. Status: fixed. Found by using it in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| Prepare promised to hand nothing over, and the disks were handed over. | An evacuation was running, and the controller answers a second order with the first. | The dialog says that one is running. If it began while the dialog was open, the answer is checked. |
| A host's page listed only some of its disks. | Its link kept the overview's search and cursor. | The link has only the host. |
| One host's page showed another's name and button. | An answer arrived after the page had changed. | Every read is given up when the address changes. |
| A dry run that failed "may still take effect". | Every failure of a button was taken for that of a change. | It says that nothing was done. |

The tests are `a_hosts_page_shows_all_of_that_host_and_nothing_of_another` and `the_dialog_of_an_evacuation_promises_only_what_is_so`, in Chromium. The cost is that a search no longer follows a click on a host.
