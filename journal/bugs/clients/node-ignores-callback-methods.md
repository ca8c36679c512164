# The Node client ignored callbacks that are methods of a class

**Found by** a model-labelled tester, with `node_ignores_callback_methods`. Reports went to standard error, and resolutions nowhere.

**Cause.** `Client.open` copied only the options' own properties.

**Fix.** It reads each option by name, and binds the callbacks to the object. Only a plain object is refused for an unknown property.

**Test.** `checkCallbackMethods` in `checks/checks.js`.
