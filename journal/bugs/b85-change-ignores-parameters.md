# B85: a change ignores query parameters

Found by a tester, a model: `POST /settlements?dry_run=true` settled the day. Only some handlers checked their parameters. Now `ApiRouter` refuses any parameter of any change.
`ApiSessionTest.changeWithAQueryParameterIsRefused` shows it.
