// The state that panels share.

class ObservableValue {
  #value;
  #listeners = [];

  constructor(value) {
    this.#value = value;
  }

  get value() {
    return this.#value;
  }

  set value(value) {
    if (value === this.#value) return;
    this.#value = value;
    this.#listeners.forEach((listener) => listener());
  }

  addListener(listener) {
    this.#listeners.push(listener);
  }
}

export const selectedMember = new ObservableValue(null);
export const blockedMembers = new ObservableValue(new Set());
