"""Administrative commands that fail, wait or misreport."""


